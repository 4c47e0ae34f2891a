#!/bin/sh
# Usage: check.sh MODEL EXPECTED [-DMACRO...]
# Searches MODEL.pml exhaustively. EXPECTED is "none", or the promise that must be violated.
set -eu

model=$1
expected=$2
shift 2
spec_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

spin -a "$@" "$spec_directory/$model.pml"
cc -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=16384 -o pan pan.c
./pan -n -w24 | tee result

if [ "$expected" = none ]; then
  grep -q 'errors: 0$' result
  if grep -qE 'Search not completed|search depth too small|reached -DMEMLIM' result; then exit 1; fi
else
  grep -q "assertion violated ($expected&&" result
fi
