# `scan wait` gave up during a repair of the ledger

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** It ended with "it is being read again", and with `--json` printed only that error. The scan completed.

**Cause.** A coordinator reads the ledger afresh once a damaged event is repaired, and rejected requests meanwhile as it does after a rollback.

**Fix.** It answers that it is unavailable, so clients try again. If that reading finds a lasting fault, requests are rejected with that.

**Cost.** None.

**Test.** In `tests/faults/test_passing_faults.py`: `test_a_wait_outlasts_a_repair`.
