# With three sites, a lost key can hold every later scan

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens if an earlier scan's column cannot be computed again.

**Cause.** A site that has no digest of an earlier column cannot tell whether a new one differs from it, so it
objects. Its consent was kept under the earlier column's digests, and so was kept under none.

**Fix.** A consent names the entry itself if the site has no digest of it. One approval then releases a column
for good.

**Cost.** With three sites, each new column is still held once. It might equal the lost column at that site, and
the two scans would then differ at only two sites. Nobody can rule that out without the files, so putting them
back and rebuilding is the only way to avoid these holds.

**Test.** `a_consent_lasts_although_the_other_column_was_lost_with_a_key` in
`crates/disclosure/tests/checks/damage.rs`.
