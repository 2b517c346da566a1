# A variant that the vote withheld was said to be at too few sites

**Status.** Fixed.

**Found by.** An outside trial of a paper, in which two variants with a frequency near 50% were called `few_sites`.

**Cause.** The freeze closes such a variant in its census, and only changed pools were told from variants that too few sites carry.

**Fix.** `Freeze::is_closed_by_earlier_rows` covers all three of the freeze's lists, and such a row names `earlier_scan`.

**Cost.** None.

**Test.** `test_no_two_freezes_differ_by_an_unchanged_sites_part`.
