# Cancels, failures, approvals and freezes showed before they were published

**Status.** Fixed.

**Found by.** A reading of the code, after an outside test of the ledger had met an unpublished approval.

**How it showed.** While most sites were away, a status called a scan cancelled or incomplete. The coordinator then lost its disk, and the scan ran to its end.

**Cause.** Answers came from the registry on which the coordinator acts, which has every recorded event. Only a completion was hidden, as a special case.

**Fix.** Answers come from a second registry, which is replayed up to the watermark. A status adds the present waits, and says in its reason that a change is not
confirmed. A scan whose submission is unpublished is listed as queued, with that reason, since an analyst who saw nothing would submit it twice. It cannot be exported.
A rejection of a submission, a cancel or an approval waits until the events before it are published.

**Cost.** While most sites are away, `scan wait` goes on waiting after the site timeout, and says why. The scans' states take twice the memory, but their requests are shared.

**Test.** `tests/faults/test_unpublished_state.py`, `test_repeated_approval.py`, and the simulation with `--former-primary`, of whose first 48 schedules six fail
if recorded state is shown.
