#!/usr/bin/env bash
# Usage: check_model.sh MODEL.pml [WITHOUT_MACRO]
# Verifies MODEL exhaustively. With a macro that removes a rule, requires an assertion violation.
set -euo pipefail

model=$(realpath "${1:?usage: check_model.sh MODEL.pml [WITHOUT_MACRO]}")
removed_rule=${2:-}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin ${removed_rule:+"-D$removed_rule"} -a "$model"
gcc -O1 -w -DSAFETY -DBFS -o pan pan.c
./pan -n | tee result.txt

if [[ -n $removed_rule ]]; then
  grep -q 'assertion violated' result.txt
else
  grep -q 'errors: 0$' result.txt && ! grep -qE 'not completed|too small' result.txt
fi
