# `skip_witnesses` gives rows up with no record

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** An old ledger is served if only the skipped sites remember more. Some messages advise the
setting when the cause is another.

**Cause.** The setting needed no approver and left no trace, and one message advised it whatever kept the coordinator
from starting.

**Fix.** A start that depends on the setting is recorded as a possible loss. Without half of the sites or more, it takes
an approver. The message names the real obstacle. See [the rule](../witnesses.md#the-rule-for-evidence).

**Cost.** Each such start ends the unfinished scans, and adds a line to every later export, even if nothing was lost.
The ledger has a new kind of event.

**Test.** `tests/faults/test_rollbacks.py::test_skipping_half_of_the_sites_takes_an_approver` and
`tests/faults/test_rollbacks.py::test_a_start_without_a_witness_is_recorded_and_the_witness_is_heard_later`.
