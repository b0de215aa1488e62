#!/bin/bash
# Usage: build_page.sh NAME.SECTION MANUAL_PAGE
# Writes NAME.SECTION.gz from NAME.SECTION.md in this directory and a page of the manual.
# Links keep only their text. Justification and hyphenation are off, because they garble keys.
set -euo pipefail

cat "$(dirname "$0")/$1.md" <(echo) "$2" |
  sed -E 's/\[([^][]*)\]\([^)]*\)/\1/g' |
  awk -f "$(dirname "$0")/convert_tables.awk" |
  lowdown -s -Tman --out-no-smarty -M "title=${1%.*}" -M "section=${1##*.}" -M source=synctree |
  sed '/^\.TH /a .ds AD l\n.nr HY 0\n.ad l\n.nh' |
  gzip -9n >"$1.gz"
