# An analyst remembers no position for a printed id

**Status.** Fixed.

**Found by.** [An outside check of the ledger](../outside-check-of-the-ledger.md).

**How it showed.** A coordinator that was behind told an analyst "there is no scan" about the id which that analyst had just been given. That coordinator
no longer answers. The same would follow if the ledger went back together with every site that had stored the request, which is beyond the tolerated losses.

**Cause.** Only the reply to a request for rows has a signed position. The replies to a submission, an approval and a cancel have none, so the analyst has
nothing to show.

**Fix.** After any request that changes the ledger, the client asks the same coordinator for its position, and saves that before it returns. If it gets
none, it sends the request again. A position in each kind of reply would have saved one round trip, but a later kind could have been forgotten.

**Test.** `test_an_analyst_reveals_the_loss_of_a_request_that_was_confirmed` in `tests/faults/test_rollbacks.py`.
