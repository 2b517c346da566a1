# A batch of people can add nothing unnoticed

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** A batch's file on another build, or a missing file for the males' X, gives those people the
mean.

**Cause.** Coverage was judged for all of a site's files together, and one matched record made a file count as holding its people
on that chromosome. Records that matched by chance were used.

**Fix.** Each file is compared with the list on each chromosome, and matches by chance are left out. A batch on another build
stops the import. A batch that lacks a long stretch of a chromosome, as the males do without their file for X, gets a notice. [The
design](../coverage-checks.md) has the limits.

**Cost.** A site with a batch on another build is down until it lifts that file over or takes it out. The time was not measured.

**Test.** `crates/genotypes/tests/genotypes/coverage.rs`, and the case `cut_batch` in `tests/e2e/misleading_files.py`.
