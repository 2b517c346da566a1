# A retry on another kind of processor shows one site's rounding errors

**Status.** Open.

**Found by.** A search for anything else that makes two runs of a batch differ, after [scans stopped sharing arithmetic](shared-pass-shows-more.md).

**How it showed.** If a batch runs twice, and at one site a worker with another instruction set computes it the second
time, the first totals that differ do so by that site's floating-point errors alone. Those are about 1e-7 of its sums in float32. They depend on
its data, and we know no way to recover a sum from them.

**Cause.** The kernels add in an order that depends on the width of their vectors.

**Fix.** None yet. It takes kernels that give the same bits on every processor. A site avoids it by giving all of its workers the same
`COFIT_SIMD`, such as `avx2`.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_a_repeat_on_another_processor_does_not_show_one_sites_rounding`,
which is expected to fail.
