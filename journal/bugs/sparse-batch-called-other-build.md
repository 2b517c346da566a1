# A sparse batch is stopped as being on another build

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** A batch shared 3 of 200 listed variants of one chromosome, or had only an unlisted pseudoautosomal
region of X. Its other chromosome matched in full.

**Cause.** Each chromosome was judged alone.

**Fix.** If the files of those people together are plainly on the list's build, a chromosome stops the import only if
its alleles clash. Three matches without a clash are used. Fewer could be chance, and are left out with a notice.

**Cost.** One chromosome on another build, without clashes, now gives a notice and no stop.

**Test.** `a_batch_that_shares_little_of_one_chromosome_is_not_on_another_build` in
`crates/genotypes/tests/genotypes/coverage.rs`.
