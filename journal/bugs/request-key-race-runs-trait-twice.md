# Simultaneous submissions of one key, alone and in a list, ran a trait twice

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** Two commands with one request key started together, one for a trait and one for a list with that
trait. Each got its own scan of it.

**Cause.** The first is labelled `KEY` and the second `KEY/TRAIT`. Only the client looked for both, before submitting,
and the ledger took them for two keys.

**Fix.** The coordinator compares both forms, and the ledger puts such submissions in one order
(`crates/coordinator/src/request_key.rs`).

**Cost.** The first version of this fix [accepted one key for two traits](request-key-accepted-for-two-traits.md). That
page has the cost of the second.

**Test.** `tests/e2e/test_request_keys.py::test_simultaneous_submissions_alone_and_in_a_list_give_one_scan`.
