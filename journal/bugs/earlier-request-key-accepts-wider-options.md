# The request key of an earlier release's scan accepts options that select more on a new freeze

**Status.** Fixed.

**Found by.** Reading, during [the fix for new scans](request-key-ignores-added-variants.md).

**How it showed.** Release 0.2.0 submits a scan with `--chr 1-21` and a request key, on a freeze without chromosome 22.
After an upgrade and a freeze that adds it, the same key with `--chr 1-22` returns the old scan, which lacks that
chromosome. Its rows are right. A wider `--region`, `--extract` or `--sites` does the same.

**Cause.** The request records what its options selected, and not the options. On its own freeze, both commands select
the same.

**Fix.** Nothing stored tells the changed command from the original. This was at first a stated limit, since rejecting both stops an
unchanged workflow. Both now stop after a new freeze, with a message that gives the scan's id, so nothing runs twice unasked.

**Cost.** After a new freeze, such a workflow must use the id or a new key.

**Test.** `tests/upgrade/test_earlier_keys.py`.
