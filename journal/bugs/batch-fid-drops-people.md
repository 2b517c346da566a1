# A batch whose FID is a plate loses its people

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** One batch had families, and a smaller one had one FID for all. Its 120 people were left out, with a
notice, although every IID was unique and agreed.

**Cause.** [Whether FIDs name families](other-familys-phenotype.md) was decided once for the whole site.

**Fix.** An FID that never agrees with the other file, and whose people are in three or more of that file's families,
names a batch. Their IIDs then decide, also for the columns of a `.loco` file.

**Cost.** A plate with fewer than three families is still left out, with the notice.

**Test.** `a_batch_with_one_fid_keeps_its_lines_beside_one_with_families` in `crates/phenotypes/src/table/matching.rs`.
