# A short name was taken for the start of another scan's id

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `scan results af` exported another trait, whose id began so, or refused a unique name as ambiguous.

**Cause.** A prefix could have any length.

**Fix.** A prefix needs six digits. A name does not beat a prefix of that length, since an analyst could then capture another's id by
naming a scan after it. The command stops and says that both match.

**Cost.** Shorter prefixes no longer work.

**Test.** `tests/e2e/test_scan_names.py::test_a_short_name_is_not_taken_for_the_start_of_an_id`.
