# Rows were published after a confirmed cancel

**Status.** Fixed.

**Found by.** Two outside tests, of the clients and of a record of requests.

**How it showed.** The count of published rows rose after `scan cancel` had returned, once from 2,559 to 5,631. The rows
were correct.

**Cause.** The scan's driver stopped only when its coordinator had read the cancel, and its lease let it commit until
then.

**Fix.** The coordinator that takes a cancel invalidates the scan's lease, whoever holds it, and waits for the earlier
commits to be witnessed before it confirms. If too few sites witness them within three seconds, those earlier rows
become visible later.

**Cost.** A cancel takes two more writes to the ledger, which were not measured.

**Test.** `a_cancel_fences_a_driver_that_has_not_heard_of_it` in `testing/attacks/tests/protocol/cancels.rs`.
