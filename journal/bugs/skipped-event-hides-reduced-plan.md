# A skipped event stops the export of a complete reduced scan

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With the event of its plan damaged, the export said that "a batch belongs to another scan".

**Cause.** The coordinator looked only for a plan on all the requested sites.

**Fix.** It also reads the entry before each skipped event, which is where a plan is appended.

**Cost.** A few more reads for each export, while an event is skipped.

**Test.** `tests/faults/test_skipped_events.py`.
