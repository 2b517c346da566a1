# `recode.txt` ignored lists, ranges and other quotes

**Status.** Fixed.

**Found by.** An outside test of the clients and of input files.

**How it showed.** `health 6,7=NA` and `drink 'Unknown'=NA` changed nothing, so 2,000 people were analysed in place of 1,797.

**Cause.** A replacement that matches no cell is allowed, since sites share such files.

**Fix.** Such a replacement now stops its column's scans if it may be meant for a cell that has none: as a list, a range, a bound, or in other quotes or another case. Refusing all that have punctuation was rejected, since an unused `N/A=NA` is sound. An outside test then found that an unused `1/4=0.25` was taken for a list, so a slash is no separator where the replacement is a fraction.

**Test.** `a_replacement_that_misses_the_cells_that_it_is_meant_for_is_refused`.
