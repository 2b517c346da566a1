# A gateway with an emptied `state_dir` trusted a coordinator's retired key

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** After a finished rotation, it opened a link to a process at the coordinator's address that held
only the old key and an old ledger.

**Cause.** The endorsement by the new key, which retires the old one, was kept only in `state_dir`.

**Fix.** A gateway also keeps its charter with all endorsements in `history_dir`, and reads them at its start. One
that loses both folders learns of the retirement again from the first true coordinator; [revoking the old
key](retired-keys-linger.md) closes that gap.

**Cost.** One small file, which is written when the charter or its endorsements change.

**Test.**
`tests/operating/test_finished_rotations.py::test_a_gateway_that_loses_its_state_does_not_trust_a_coordinators_retired_key`.
