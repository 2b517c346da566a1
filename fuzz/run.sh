#!/usr/bin/env bash
# Fuzzes each target on one core, on the stable toolchain. Needs a C++ compiler, for libFuzzer.
#
#   fuzz/run.sh [SECONDS [TARGET...]]      600 seconds and every target by default
#
# JOBS targets run at once (8 by default). Name a target several times to give it several cores.
# PROGRAM names a fuzzer that was built elsewhere. Each target starts from fuzz/corpus, and also from
# fuzz/cover.tar.gz if fuzz/pack.sh has written one. Its log is in fuzz/work/TARGET.
# An input that fails is left there too: fix the bug, and add the input to fuzz/corpus.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-600}
targets=("${@:2}")
((${#targets[@]})) || mapfile -t targets < <(ls corpus)

if [[ -z ${PROGRAM:-} ]]; then
  cp ../Cargo.lock .
  RUSTC_WRAPPER=$PWD/instrument.sh cargo build --release
  PROGRAM=$PWD/target/release/fuzz
fi
mkdir -p work/cover
[[ ! -f cover.tar.gz ]] || tar -xzf cover.tar.gz -C work/cover

fuzz() {
  local work=work/$1 verdict=clean TIMEFORMAT='processor seconds: %0U + %0S'
  local log=$work/log-$BASHPID
  mkdir -p "$work/corpus" "work/cover/$1"
  { time COFIT_FUZZ=$1 RAYON_NUM_THREADS=1 nice "$PROGRAM" "$work/corpus" "corpus/$1" \
    "work/cover/$1" -max_total_time="$seconds" -max_len=4096 -len_control=10 -timeout=60 \
    -rss_limit_mb=2048 -close_fd_mask=1 -print_final_stats=1 -artifact_prefix="$work/"; } >"$log" 2>&1 ||
    verdict="FAILED, see fuzz/$log"
  echo "$1: $verdict; inputs:$(sed -n 's/.*number_of_executed_units://p' "$log"); $(tail -1 "$log")"
  [[ $verdict == clean ]]
}
export -f fuzz
export PROGRAM seconds
printf '%s\n' "${targets[@]}" | xargs -P "${JOBS:-8}" -n 1 bash -c 'fuzz "$0"'
