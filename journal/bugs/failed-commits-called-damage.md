# `ledger check` calls the remains of failed commits damage

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After the embedded ledger's disk had failed to synchronise and the coordinator was killed, the check
reported a damaged log until the next start. Nothing was lost.

**Cause.** The ends of [failed commits](failed-commits-recovered.md) look like commits behind a damaged frame.

**Fix.** One was built and given up. It called a bad frame damage only if some frame had lost the log's salts, or a later
transaction continued the checksums of the one before, and failed commits leave neither. This bug's test then passed. But one
flipped bit in the checksum of a commit's frame breaks two frames in a row, and leaves the same pattern. In a log whose appends
are not followed by the two small transactions, as from 0.2.0 or a full disk, the check then passed and the next start
dropped two of five acknowledged entries without a word. A false alarm that ends at the next start is the lesser harm.

Telling the two apart by the pages that each transaction holds is left to try. It would still take the end of a large failed
commit for damage, since that can hold the same pages as a whole one.

**Cost.** None.

**Test.** `the_remains_of_failed_commits_are_not_called_damage` in `crates/ledger/tests/ledger/damage.rs`, which is
expected to fail.
