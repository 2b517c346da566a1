# An approval of the distance check outlived its data

**Status.** Fixed.

**Found by.** Reading the code, in an outside test of this release's fixes.

**How it showed.** Under `strict`, a covariate that few people had was approved. After a rebuild it passed with any
other values, such as one person at each site.

**Cause.** An approved column was recorded as needing no votes. Every repeat inherited that, and a rebuild makes changed
values count as a repeat.

**Fix.** Such a column now passes no votes on. A repeat is exempt only if every site finds the values that were
approved, and no other variants. Approvals that 0.2.0 recorded have [a fix of their own](earlier-distance-approvals.md).

**Cost.** An admission takes one more round if it repeats such a column. A withdrawal ends the approval, and a
combination with the column needs its own.

**Test.** `an_approval_of_the_distance_check_covers_no_values_that_a_rebuild_accepts_later` in
`crates/disclosure/tests/checks/coverage.rs`.
