# Warnings of an import get lost

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** A resumed import forgets its warning about contradictory records. A scan that only
conditions on a warned chromosome gets no notice.

**Cause.** A resumed import counted only the chunks that it read itself, and notices followed only the scanned variants.

**Fix.** A checkpoint omits the chunks that had something to count, so a resumed import reads them again. A scan gets the notices
of the chromosomes that it conditions on.

**Cost.** A resumed import repeats those chunks, and at worst all. No format changes.

**Test.** `a_resumed_import_reports_what_an_uninterrupted_one_does` in `crates/genotypes/src/import/mod.rs`, and
`test_a_scan_gets_the_verdicts_on_the_chromosomes_that_it_conditions_on` in `tests/e2e/test_misleading_files.py`.
