# A coordinator whose ledger reads hang keeps its scans for two minutes

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** With the reading helper of the embedded ledger paused, a scan took 129 s beside a sound coordinator.

**Cause.** The lease is renewed through the writing helper, whether or not the coordinator can read.

**Fix.** A coordinator reads the ledger before each renewal, so its lease runs out while reads hang.

**Cost.** One more read for each renewal.

**Test.** `tests/faults/test_true_causes.py::test_a_coordinator_whose_reads_hang_gives_up_its_scan`.
