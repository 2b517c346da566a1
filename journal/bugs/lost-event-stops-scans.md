# A damaged event or an unfinished scan's damaged batch holds up scans

**Status.** Open.

**Found by.** The fixes of [a damaged event](damaged-event-hides-scan.md) and [a damaged
claim](damaged-claim-publishes-twice.md).

**How it showed.** The commands fail or wait, and name the damage. Without a copy of the entry, that does not
end.

**Cause.** A coordinator cannot know what the entry said, and could otherwise run a cancelled scan or publish
a variant twice.

**Fix.** None is known that does without a second copy.

**Cost.** None so far.

**Test.** `tests/known_issues/test_ledger_damage.py::test_scans_run_after_another_scans_event_is_lost`,
which is expected to fail.
