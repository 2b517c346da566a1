# `local up --ledger URL` is ignored for an existing cluster

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The command succeeds, and later results go to the embedded ledger.

**Cause.** The option is used only for a new cluster.

**Fix.** The command fails unless every coordinator's settings name that ledger, and says how to move one.

**Cost.** A command that repeats a ledger's URL in another spelling now fails.

**Test.** `tests/operating/test_local_again.py::test_another_ledger_than_the_clusters_is_refused`.
