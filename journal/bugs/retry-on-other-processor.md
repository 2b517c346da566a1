# A retry on another kind of processor shows one site's rounding errors

**Status.** Fixed.

**Found by.** A search for anything else that makes two runs of a batch differ, after [scans stopped sharing arithmetic](shared-pass-shows-more.md).

**How it showed.** If a batch runs twice, and at one site a worker with another instruction set computes it the second
time, the first totals that differ do so by that site's floating-point errors alone. Those are about 1e-7 of its sums in float32. They depend on
its data, and we know no way to recover a sum from them.

**Cause.** The kernels added in an order that depended on the width of their vectors. The portable code did not fuse its multiply-adds, and
the system's logarithm and exponential are chosen by processor.

**Fix.** A kernel's vector is 64 bytes wide on every instruction set: one register with AVX-512, two with AVX2, and an array elsewhere.
So each sample goes to the same running sum, and no kernel had to change. Matrix products take one register's lanes at a time, which keeps
their accumulators in registers and does not change the order. Multiply-adds are always fused, and other functions come from the `libm` crate.

**Cost.** An x86 processor without FMA (before 2013) emulates that instruction, and is much slower than before.

**Test.** `sums_have_the_same_bits_in_any_company_and_on_any_instruction_set` in `crates/kernels`, and
`test_a_repeat_on_another_processor_does_not_show_one_sites_rounding` on real processes.
