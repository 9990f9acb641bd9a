#!/bin/bash
# Usage: check.sh MODEL holds|fails [NAME=VALUE ...]
# Searches MODEL.pml exhaustively with the given macros. "holds" expects a complete search
# without a violation, and "fails" expects an assertion to be violated.
set -euo pipefail

model_path=$(realpath "$(dirname "$0")/$1.pml")
expected_result=$2
shift 2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin "${@/#/-D}" -a "$model_path"
gcc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=6000 -o pan pan.c
./pan -E -n -m1000000 -w25 | tee output.txt | grep -E 'violated|errors:|states, stored|elapsed|too small'

case $expected_result in
  holds) grep -q 'errors: 0' output.txt && ! grep -qE 'too small|not completed' output.txt ;;
  fails) grep -q 'assertion violated' output.txt ;;
  *) echo "expected 'holds' or 'fails', got '$expected_result'" >&2; exit 2 ;;
esac
