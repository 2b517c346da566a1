# `--stepwise` breaks ties by chance, and its probabilities are approximate

**Status.** Fixed.

**Found by.** A review of the search for signals.

**How it showed.** Exact copies of a variant got a `CHISQ` of 168.726 to 168.728. Noise chose the lead, and cut equal variants from the set. The test of a logistic `PIP` had been loosened to 1e-3.

**Cause.** An ordinary row's `CHISQ` is right to 1e-4 of its size, and the odds within a set are exponential in it.

**Fix.** Wherever more than one variant has odds above exp(-15) against the best, those variants are fitted again with `--full-newton`, also before any conditioning. Odds within 1e-6 of even are a tie. Fitting whole regions exactly was rejected, since hundreds of loci would cost as much as a genome-wide exact scan. Treating close rows as tied would have left `PIP` approximate.

**Cost.** Up to one more small scan for each step that finds a signal. The MHC gets no scans, so its lead is still that of `scan loci`.

**Test.** `test_exact_copies_of_a_variant_are_tied_in_a_logistic_scan` in `tests/e2e/test_signals.py`, where every `PIP` is compared to 1e-4 again.
