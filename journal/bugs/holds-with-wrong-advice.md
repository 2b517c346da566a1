# Two holds gave advice that did not apply

**Status.** Fixed.

**Found by.** Outside tests of the fixes for [controls](one-controls-genome.md) and [ranks after an upgrade](upgrade-moves-one-person.md).

**How it showed.** A subtype of stroke had no case at the smallest site. Its hold said to use the same sites and filters as before, although none had been given.
A ranked trait was refreshed before the first rebuild after the upgrade. Its hold spoke of a few people, or advised the rebuild that had just run. A Cox scan with `--entry` once needed two approvals there.

**Cause.** The site without cases is left out, so the two traits' controls differ by that site alone. In the second case no site can count who changed. Both rules borrowed the text of another.

**Fix.** Each has a cause of its own in the verdict. A Cox scan's [second approval](second-approval.md) was not reproduced, and may remain.

**Cost.** An admission opens at how many sites each such column of ranks has changed, in no further round.

**Test.** `test_the_hold_of_a_subtype_says_that_a_site_may_have_no_case` and `test_only_a_later_rebuild_takes_a_new_tie_for_an_edit`.
