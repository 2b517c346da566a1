#!/usr/bin/env bash
# Cargo runs the compiler through this, to instrument only the crates whose paths the fuzzer should
# explore. Counting every branch of the signatures and the arithmetic would slow whole nodes down.
coverage=(-Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-{level=4,inline-8bit-counters,pc-table})
case ${CARGO_CRATE_NAME:-} in
  cofit_kernels | cofit_regression | cofit_disclosure | cofit_masking | cofit_fuzzing) ;;
  # These parse, so the fuzzer also learns what they compare their input with.
  cofit* | fuzz | parquet | toml* | serde_json | httparse | clap_builder)
    coverage+=(-Cllvm-args=-sanitizer-coverage-trace-compares) ;;
  *) coverage=() ;;
esac
exec "$@" "${coverage[@]}"
