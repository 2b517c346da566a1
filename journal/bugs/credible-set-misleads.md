# A credible set hides its gaps, or names two variants

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** After `--extract`, a proxy had a `PIP` of 1 and no notice. An rsID that two ALTs share stood for either.

**Cause.** A region forgot the variants without an estimate, and a member was named by its ID alone.

**Fix.** A notice names a locus with variants that the scan left out or could not fit. The set itself is right for the variants that were asked for. A shared ID gives way to the position and alleles.

**Test.** The last two of `tests/e2e/test_stepwise_inputs.py`.
