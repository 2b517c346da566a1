# A credible set drops a variant that does not converge

**Status.** Fixed.

**Found by.** An outside review of the search for signals.

**How it showed.** The causal variant was `NO_CONVERGENCE` in a conditional scan, and its proxy got a `PIP` of 1.

**Cause.** Only withheld rows counted as unknown.

**Fix.** Both statuses stop the locus if the variant is associated, and give a notice otherwise.

**Test.** `an_associated_variant_that_does_not_converge_stops_the_search`.
