# After a site leaves, a repeated scan gives its own sums

**Status.** Fixed.

**Found by.** An outside test of the operator's commands.

**How it showed.** After `cofit charter remove` and a freeze, a repeat of any earlier scan ran at once, and the two
exports gave the former site's allele counts.

**Cause.** The pair check counted the absent sites of the present charter as differing, but not the sites that had left
it.

**Fix.** A former site now differs from, and objects to, each earlier column that it may have had. It cannot consent any
more, so an approval is enough, and a rebuild is not. Three or more former sites that all had the column hide each other, as any three sites do in the pair check. Renamed sites tell the others their former names, so that they are
not taken for sites that left.

**Cost.** After a site has left, the first repeat of each earlier trait or covariate needs an approval, even if that
site lacked it, since only each group's count is recorded. After a renaming or a departure each check takes one more
round.

**Test.** `a_repeat_without_a_site_that_has_left_needs_one_approval` in `crates/disclosure/tests/checks/one_person.rs`.
