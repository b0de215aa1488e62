#!/bin/bash
# Usage: build_page.sh NAME.SECTION MANUAL_PAGE
# Writes NAME.SECTION.gz from NAME.SECTION.md in this directory and a page of the manual.
# Justification and hyphenation are turned off, because they garble keys in narrow table cells.
set -euo pipefail

cat "$(dirname "$0")/$1.md" <(echo) "$2" |
  lowdown -s -Tman --out-no-smarty -M "title=${1%.*}" -M "section=${1##*.}" -M source=synctree |
  sed '/^\.TH /a .ds AD l\n.ad l\n.nh' |
  gzip -9n >"$1.gz"
