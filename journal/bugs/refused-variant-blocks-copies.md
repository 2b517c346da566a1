# A refused conditioning variant blocked its near copies

**Status.** Fixed.

**Found by.** [A review of the search for signals](../review-of-signals.md#smaller-faults).

**How it showed.** A variant was refused because too few of a covariate's sites carried it. Its near copy, which enough of them carried, was then refused in favour of it.

**Cause.** A variant counted as an earlier one from its admission, and only its plan counts the carrying sites.

**Fix.** Each site notes such a refusal in `refused` in its history folder, and a scan that all have noted does not count. Its variant is new again, so it is then compared with the copy.
Counting the sites during the admission was not built, since it would open exact totals of columns that are not yet in the history.

**Cost.** One round in a conditional admission. A refusal by 0.3.0, or one whose note a site has lost, still blocks.

**Test.** `test_a_variant_that_was_refused_for_its_sites_does_not_block_its_neighbour`.
