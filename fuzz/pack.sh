#!/usr/bin/env bash
# After fuzz/run.sh: packs enough inputs to reach all the code that it reached.
set -euo pipefail
cd "$(dirname "$0")"
program=${PROGRAM:-$PWD/target/release/fuzz}
cover=$(mktemp -d)
for target in $(ls corpus); do
  mkdir -p "$cover/$target" "work/$target/corpus" "work/cover/$target"
  COFIT_FUZZ=$target RAYON_NUM_THREADS=1 "$program" -merge=1 -use_counters=0 \
    "$cover/$target" "work/$target/corpus" "work/cover/$target" 2>"work/$target/pack.log"
done
tar -C "$cover" --sort=name --mtime=@0 --owner=0 --group=0 --numeric-owner -cf - . | gzip -9n >cover.tar.gz
rm -r "$cover"
