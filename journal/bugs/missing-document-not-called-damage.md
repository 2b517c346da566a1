# A missing document was not called damage

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** With a freeze's row deleted from PostgreSQL, an export failed after a minute with "the ledger is
unavailable", and named no remedy.

**Cause.** A member of the database that lags can lack a document too, so the client tries again.

**Fix.** The message says that the ledger is damaged if this lasts, and names the check and the repair.

**Cost.** None.

**Test.** `tests/faults/test_ledger_damage.py::test_a_missing_document_is_called_damage`.
