# A confirmed cancel or resume was undone

**Status.** Fixed.

**Found by.** Three outside tests: of the clients, of access, and of a record of requests under faults.

**How it showed.** A coordinator that was paused during a cancel carried it out on waking, after another had confirmed
both it and a later resume. Another analyst who kept resuming a scan undid its owner's cancel. Cancelling an
`incomplete` scan succeeded and did nothing, so anybody could resume it.

**Cause.** These requests had no signature and no number. The coordinator checked the scan's state and appended an event
later, and that event applied to whatever the state was by then. A cancel replaced only the state `held`.

**Fix.** The client signs each request with the count of those that the scan has had, and the ledger stores one event
for each count. A request whose count is taken changes nothing, and a client that is still waiting signs it again, so
that its rights are checked anew. A cancel also replaces the state `incomplete`; the events of earlier releases keep
their meaning.

**Cost.** Each of these commands takes one more round trip. The protocol changed, and the ledger has a new kind of
event.

**Test.** `a_request_that_arrives_again_or_late_changes_nothing` in `testing/attacks/tests/protocol/cancels.rs`, and
`test_a_scan_that_was_incomplete_stays_cancelled` in `tests/e2e/test_cancel.py`.
