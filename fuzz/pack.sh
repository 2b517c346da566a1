#!/usr/bin/env bash
# Run this after fuzz/run.sh. It writes fuzz/cover.tar.gz, a minimised set of inputs that reaches all
# the code that the run reached, for later runs to start from. Git ignores that file.
set -euo pipefail
cd "$(dirname "$0")"
program=${PROGRAM:-$PWD/target/release/fuzz}
cover=$(mktemp -d)
merge() {
  mkdir -p "$cover/$1" "work/$1/corpus" "work/cover/$1"
  COFIT_FUZZ=$1 RAYON_NUM_THREADS=1 "$program" -merge=1 -use_counters=0 \
    "$cover/$1" "work/$1/corpus" "work/cover/$1" >"work/$1/pack.log" 2>&1
}
export -f merge
export program cover
ls corpus | xargs -P "${JOBS:-8}" -n 1 bash -c 'merge "$0"'
tar -C "$cover" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner -cf - . | gzip -9n >cover.tar.gz
rm -r "$cover"
