# With `rint()`, three corrections needed no consent

**Status.** Fixed.

**Found by.** An outside test of the disclosure rules.

**How it showed.** Three sites each corrected one value. The repeat of the ranked trait ran, and its difference had a correlation of 0.997 with those people's genotypes.

**Cause.** A person counted as differing if their value changed by half. Next to the median, a shift by one rank does that.

**Fix.** Such a change must also be over a tenth of the column's standard deviation. And if anybody's is that large, smaller ones count only by their squares, at every site.

**Cost.** See [the measurements](../unknown-means-held.md#combinations-and-controls).

**Test.** `the_ranks_that_a_correction_shifts_do_not_hide_it` in `crates/disclosure`.
