# An import and an online verification need memory for every variant

**Status.** Open.

**Cause.** [Another page](../export-memory.md) has the cause and the figures.

**Test.** `tests/known_issues/test_memory.py`. With 400,000 variants, an import took about 150 bytes for each further variant, and `--online` added 75.

## Known issue: Memory, disk and speed, rank 60

**An import of 50 million variants needs 5.6 GB, and `verify --online` holds a whole table in memory.**

**Meanwhile.** Leave memory to spare.

**Shown by.** `test_an_import_needs_few_bytes_for_each_variant`, `test_an_online_verification_needs_no_more_memory_than_one_by_the_sidecar`
