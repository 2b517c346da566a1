# A damaged index made a refilled keeper skip a batch

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** One flipped bit hid a scan's first batch in the coordinator's index. Each site that was refilled before the next whole check got three of four batches, and counted as whole.
Once all had been, losing the coordinator's disk lost 512 rows. Exports meanwhile lacked them, and started no healing.

**Cause.** The running count of variants was checked only between the batches of one page. The keeper's mark then passed the hidden batch, and a mark is never checked again.

**Fix.** A page must also continue the count of the batch before it, which is read by its sequence number. That holds for every page, and for both databases.

No count shows a hidden last batch, or one that was hidden when the next was appended. So the scan's claims are compared with its batches before a keeper is checked from the start or sent anything,
and when an export gets an empty page. A hand-over uses the same transfers. Damage that is found in either way has the database refilled.

**Cost.** One more read for each page, and one of the scan's claims for each such transfer. We did not time them.

**Test.** `tests/faults/test_damaged_index.py`, on the embedded database, and `a_batch_that_is_hidden_between_two_pages_is_noticed`.
