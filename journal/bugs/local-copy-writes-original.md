# A copy of a local cluster writes to the original

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** `local up` on a copied folder runs the original's ledger and state.

**Cause.** The settings have absolute paths.

**Fix.** `local up` and `local start` refuse a directory whose settings name another one's charter and keys, and say how to make
it a cluster of its own.

**Cost.** None.

**Test.** `tests/operating/test_local_again.py::test_a_copy_runs_only_once_its_settings_name_its_own_files`.
