# A restore over a lost PostgreSQL page left a scan unreadable

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The restore, the check and the repair all succeeded, and the export failed with a variant that was published
twice.

**Cause.** The new rows took the lost page's places, at which the indices still pointed. The check never compared an index with
its table.

**Fix.** A restore builds the indices again first. The check compares their numbers of rows with the table's, and a repair then
builds them again.

**Cost.** A restore into a large PostgreSQL ledger takes longer, which was not measured.

**Test.** `tests/faults/test_ledger_damage.py::test_an_index_that_points_at_a_lost_page_is_rebuilt_or_noticed`.
