# Two holds give advice that does not apply

**Status.** Open.

**Found by.** Outside tests of the fixes for [controls](one-controls-genome.md) and [ranks after an upgrade](upgrade-moves-one-person.md).

**How it showed.** A subtype of stroke had no case at the smallest site. Its hold said to use the same sites and filters as before, although none had been given.
A ranked trait was refreshed before the first rebuild after the upgrade. Its hold spoke of a few people, or advised the rebuild that had just run. A Cox scan with `--entry` once needed two approvals there.

**Cause.** By reading, the site without cases is left out, so the two traits' controls differ by that site alone. In the second case no site can count who changed. Both rules borrow the text of another.

**Fix.** None yet. Each needs a cause of its own in the verdict.

**Cost.** None so far.

**Test.** None yet.
