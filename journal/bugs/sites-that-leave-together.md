# Three sites that leave are not counted at each variant

**Status.** Open.

**Found by.** A review of the rules for one site's sums.

**How it showed.** After three sites that had a trait have left, its repeat needs no approval and withholds nothing for them. At a variant that only one of
them held or carried, the two scans differ by that site's own sum.

**Cause.** [Three former sites hide each other](former-site-exposed.md) in the pair check. The rule for each variant needs the census or the sites
themselves, and the new census does not include them.

**Fix.** None yet. An approval for each earlier trait would hold every repeat after a whole group has left, and protect no variant once it is given.
The sites would have to keep the former census, and could still not ask who carries a variant.

**Cost.** None so far, since nothing has changed.

**Test.** `three_sites_that_leave_together_are_counted_at_each_variant` in `crates/disclosure/tests/checks/membership.rs`, which is expected to fail.
