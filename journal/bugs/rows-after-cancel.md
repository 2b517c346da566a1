# Rows were published after a confirmed cancel

**Status.** Fixed.

**Found by.** Two outside tests, of the clients and of a record of requests.

**How it showed.** The count of published rows rose after `scan cancel` had returned, once from 2,559 to 5,631. The rows
were correct.

**Cause.** The scan's driver stopped only when its coordinator had read the cancel, and its lease let it commit until
then.

**Fix.** The coordinator that takes a cancel invalidates the scan's lease, whoever holds it, and waits for the earlier
commits to be witnessed before it confirms. If too few sites witness them, the scan is stopped all the same, and the
command tries again, and in the end fails with a message that those rows will still appear.

**Cost.** A cancel takes two more writes to the ledger, which were not measured.

**Test.** `a_cancel_fences_a_driver_that_has_not_heard_of_it` in `testing/attacks/tests/protocol/cancels.rs`, and
`test_no_row_is_published_after_a_confirmed_cancel` in `tests/e2e/test_cancel.py`.
