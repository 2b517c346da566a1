# An X that is joined to imputed autosomes has its men halved

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** After `bcftools concat` of `cofit impute`'s autosomes and another tool's X, every row on X was wrong, by up to 0.036.

**Cause.** cofit's header lines made everybody in the file diploid, and the joined file keeps the first header.

**Fix.** The header no longer decides. Each imputed record of X states in `COFIT_DIPLOID` for how many people it runs from 0 to 2, and is taken so only while the file has no more people than that, records no merge, and has no declared scale. The count alone failed a review, which dropped some people and merged in as many.

Naming the chromosomes in the header was rejected, since that line outlives their records. So was listing the sexes there, which would carry ids into files that should have none.

**Cost.** X needs declarations in a file from an earlier release, in merged files, and after INFO was removed.

**Test.** `neither_ploidy_nor_a_header_makes_a_halved_man_a_woman` and `an_imputed_record_of_x_needs_no_declaration_until_a_merge_adds_people` in `crates/genotypes/tests/genotypes/ploidy.rs`.
