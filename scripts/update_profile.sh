#!/bin/bash
# Usage: update_profile.sh INSTRUMENTED_BINARY
# Runs the benchmark's jobs, and rewrites cmake/data_path.profdata with the counters of the frequently run functions.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly MIN_COUNT=3000
raw_directory=$(mktemp --directory --tmpdir=/dev/shm)
trap 'rm -r "$raw_directory"' EXIT

LLVM_PROFILE_FILE="$raw_directory/%p%c.profraw" PYTHONPATH=tools /usr/bin/python3 bench/compare_peers.py \
  "plain=$1" "encrypted=$1 --encrypt-local-links" --media tmpfs --repeats 1 --duration 2 \
  --jobs sequential-read write read zipf-mix write-qd1 read-qd1

# A record has a name and then pairs of a comment and a value: the hash, the counter count and, from line 7, the counters.
# The compiler would optimize a function with low counts for size, but treats one without a record normally.
llvm-profdata-19 merge --text "$raw_directory"/*.profraw |
  awk -v RS= -v ORS='\n\n' -F '\n' -v min_count=$MIN_COUNT \
    '{ for (line = 7; line <= NF; line++) if (NR == 1 || $line + 0 >= min_count) { print; break } }' \
    >"$raw_directory/frequent.txt"
llvm-profdata-19 merge --output=cmake/data_path.profdata "$raw_directory/frequent.txt"
