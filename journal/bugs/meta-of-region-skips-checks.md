# `meta` lost two refusals beside a scan of a region

**Status.** Fixed.

**Found by.** An outside test of the newer analyses.

**How it showed.** It accepted the scan's own rows as a file, and `LOG10P` 5.0 became 9.5. It also accepted a file of another build.

**Cause.** The sample for comparing estimates was spread over the whole list, and matches outside the scan counted towards the overlap.

**Fix.** Each pair of inputs is compared at the variants that both have. A few variants suffice to show an exact copy. The overlap counts only the
rows at or beside a scanned variant.

**Cost.** With files, `meta` reads each input's temporary file once more.

**Test.** `crates/genotypes/src/outside/tests.rs`, and `tests/e2e/test_meta.py`.
