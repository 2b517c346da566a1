# An import and an online verification need memory for every variant

**Status.** Open for the import. `verify --online` now pages its table, as an export does.

**Cause.** [Another page](../export-memory.md) has the cause and the figures.

**Test.** `test_an_online_verification_pages_its_table` fails without the fix. The import's test counts the bytes that are allocated on one thread, which are the same on any machine.

**The first tests were wrong.** Both compared resident memory, and the import's once passed by chance, which failed the suite. It subtracted the peaks at 200,000 and 400,000 variants, and allowed 8 MB.
In twelve repeats of each, those were 101 to 105 MB and 111 to 115 MB, so the difference could be 6 to 14 MB. About 90 MB of each peak does not depend on the list, and the allocator keeps freed pages for a time.
The verification's test could never have passed, since a table of its size is not paged.

## Known issue: Memory, disk and speed, rank 60

**An import of 50 million variants needs 5.6 GB.**

**Meanwhile.** Leave memory to spare.

**Shown by.** `an_import_needs_few_bytes_for_each_variant` in `crates/genotypes`
