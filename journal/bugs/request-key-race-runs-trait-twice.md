# Simultaneous submissions of one key, alone and in a list, ran a trait twice

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** Two commands with one request key started together, one for a trait and one for a list with that
trait. Each got its own scan of it.

**Cause.** The first is labelled `KEY` and the second `KEY/TRAIT`. Only the client looked for both, before submitting,
and the ledger took them for two keys.

**Fix.** The coordinator gives both forms one key in the ledger, which stores one event for each key
(`crates/coordinator/src/request_key.rs`).

**Cost.** Two simultaneous commands that give one key for different single traits may now both be accepted, each with
the scan that it asked for. One after the other, the second is still an error.

**Test.** `tests/e2e/test_request_keys.py::test_simultaneous_submissions_alone_and_in_a_list_give_one_scan`.
