# After a rebuild, strata that leave one person pass as repeats

**Status.** Fixed.

**Found by.** An outside test of the fixes that protect one person's data.

**How it showed.** Everyone, men and women were scanned while 60 people's sex was unknown. The sites filled in all but
one value. After a rebuild the three scans passed, and gave that person's genotypes. A site that joined with one such
person did the same.

**Cause.** A rebuild makes the changed sets of people versions of the old entries, and a repeat of any version took the
entry's votes.

**Fix.** The sites count which sets a rebuild has changed, and a repeat of such a set is tested again, under either
policy. Under `standard` it is also compared with the later sets that have not changed, since their results are already
published. [Some cases remain](changed-sets-not-all-compared.md).

**Cost.** Each admission takes one more round, which opens at how many sites a rebuild has changed each set. Strata that
passed before there was a distance check, and that leave a few people, need an approval once a rebuild has changed them.
The time was not measured.

**Test.** `strata_that_a_rebuild_has_changed_may_not_leave_one_person`,
`a_changed_stratum_is_compared_with_a_later_one_that_has_not_changed` and
`strata_go_on_after_each_rebuild_for_a_withdrawal` in `crates/disclosure/tests/checks/changes.rs`.
