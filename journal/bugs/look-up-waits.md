# A look-up waits for its analyst's long scans

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens from 32 long scans on.

**Cause.** Look-ups needed one of the same 32 slots.

**Fix.** Eight look-ups may run besides the scans that have a slot.

**Cost.** A gateway and its workers may hold eight more models. This was not measured.

**Test.** `tests/faults/test_blocking.py::test_a_look_up_and_a_timeout_do_not_wait_for_a_slot`.
