# Three sites that leave are not counted at each variant

**Status.** Fixed.

**Found by.** A review of the rules for one site's sums.

**How it showed.** After three sites that had a trait have left, its repeat needs no approval and withholds nothing for them. At a variant that only one of
them held or carried, the two scans differ by that site's own sum.

**Cause.** [Three former sites hide each other](former-site-exposed.md) in the pair check. The rule for each variant needs the census or the sites
themselves, and the new census does not include them.

**Fix.** Sites that have left no longer hide each other. A repeat without them needs an approval, however many they are.

**Cost.** One approval for each earlier trait that is scanned again. The approved scan still shows a former site's sum at a variant that only it had, as it does after one site has left.

**Test.** `a_repeat_needs_an_approval_after_three_sites_have_left_together` in `crates/disclosure/tests/checks/membership.rs`. The simulation's approver now approves a hold against a scan that had such sites, as the manual says.
