# An import took a failed read for something that is absent

**Status.** Fixed.

**Found by.** Following a lead of an outside test of the core, in which a site's shards disagreed after read errors. That case was not repeated.

**How it showed.** After one failed `stat` of a changed file, `cofit import` kept the old store, which can leave a site's shards on different files.
After one failed read of a BGEN's own ids, it accepted a `.sample` file in another order. Both exited with 0.

**Cause.** An error counted as a genotype file that was removed, as a missing sidecar file, or as ids that are only placeholders. The same held for the header lines that name a
panel model, and for a folder that a pattern matches.

**Fix.** Each of these stops the import. One failed read or `stat`, at every call in turn, then gave an error or the same store in all five formats.
A failed `stat` under a wildcard in a folder's name [was fixed later](pattern-hides-failed-stat.md).

**Cost.** A site whose genotype files are on a failing disk must unmount it, or repair it, before it can start on its store.

**Test.** In `tests/faults/test_passing_faults.py`: `test_no_failed_read_lets_an_import_take_other_samples`.
