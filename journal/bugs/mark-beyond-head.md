# A keeper counts for batches that it lacks, if its mark is beyond the ledger's head

**Status.** Fixed.

**Found by.** A review of the ledger's durability.

**How it showed.** With such a mark planted, `doctor` called the upload complete while the keeper lacked a batch. A tail that is lost before it is published can leave one.

**Cause.** The mark was trusted, since another coordinator might have set it.

**Fix.** A mark counts only if the database has that position.

**Cost.** The keeper's batches are listed once more.

**Test.** `test_a_mark_beyond_the_ledgers_head_vouches_for_no_batch` in `tests/faults/test_keepers.py`.
