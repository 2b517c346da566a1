# A pattern skipped a file whose folder the disk failed to describe

**Status.** Fixed.

**Found by.** The work on [failed reads in an import](import-ignores-failed-read.md), which an outside test of the core led to.

**How it showed.** With `files = ["batch*/calls/*.vcf.gz"]` and a failed `stat` in the second batch, `cofit import` stored only the first batch's people, and exited with 0.

**Cause.** The `glob` crate takes any error of `stat` for a path that is missing or is no folder.

**Fix.** cofit walks the folders itself, and uses the crate only to match names. After a fault of the disk the pattern counts as a missing file, so nothing is imported.
A folder that the user may not read still matches nothing, as in a shell.

**Cost.** None.

**Test.** `test_no_failed_stat_hides_a_file_that_a_pattern_matches` in `tests/faults/test_passing_faults.py`. A test in `crates/genotypes/src/formats/paths.rs`
compares the matches on a sound disk with the crate's.
