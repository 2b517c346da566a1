# A primary that was away during a rebuild kept a withdrawn person's values

**Status.** Open.

**Found by.** An outside test of the standby gateway.

**How it showed.** The standby served while somebody withdrew and the history was rebuilt. The primary returned, and kept that person's height until the next admission.

**Cause.** A gateway catches up with the history only within a job.

**Fix.** The id of an accepted rebuild now travels with the site's decisions, and a gateway whose history lacks it deletes the history's values. `test_a_primary_erases_the_values_that_a_rebuild_at_its_standby_erased` shows that. By reading, a primary that never serves gets no decisions, and so still keeps them.

**Cost.** The primary computes the values again. Those of a column that was edited since the rebuild are lost, as with a lost disk.

## Known issue: Smaller broken promises, rank 6

**A primary gateway that cannot serve keeps a withdrawn person's values** after a rebuild at its standby. It deletes them once it serves again.

**Meanwhile.** Mend the primary, or delete `checks/values` in its `history_dir`.

**Shown by.** none yet
