#!/usr/bin/env bash
# Fuzzes each target on one core, on the stable toolchain. Needs `cargo install --locked cargo-fuzz`.
#
#   fuzz/run.sh [SECONDS [TARGET...]]      600 seconds and every target by default
#
# It starts from fuzz/corpus and fuzz/cover.tar.gz (which fuzz/pack.sh renews), and works
# in fuzz/work/TARGET, where `log` has the fuzzer's output.
# An input that fails is left there too: mend the fault, and add the input to the corpus.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-600}
targets=("${@:2}")
((${#targets[@]})) || mapfile -t targets < <(ls corpus)

cp ../Cargo.lock .
cargo fuzz build --fuzz-dir . --sanitizer none --debug-assertions --codegen-units 16
program=$PWD/target/$(rustc --print host-tuple)/release/fuzz
mkdir -p work/cover
tar -xzf cover.tar.gz -C work/cover

fuzz() {
  local work=work/$1 verdict=clean
  mkdir -p "$work/corpus" "work/cover/$1"
  COFIT_FUZZ=$1 RAYON_NUM_THREADS=1 nice "$program" "$work/corpus" "corpus/$1" \
    "work/cover/$1" -max_total_time="$seconds" -max_len=4096 -len_control=10 -timeout=30 -rss_limit_mb=2048 \
    -artifact_prefix="$work/" >"$work/log" 2>&1 || verdict="FAILED, see fuzz/$work/log"
  echo "$1: $verdict: $(grep '^#[0-9]' "$work/log" | tail -1)"
  [[ $verdict == clean ]]
}
export -f fuzz
export program seconds
printf '%s\n' "${targets[@]}" | xargs -P "${JOBS:-8}" -n 1 bash -c 'fuzz "$0"'
