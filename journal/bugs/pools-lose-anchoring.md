# Indels that join an anchored list with its pools pass for anchored

**Status.** Fixed.

**Found by.** An outside test of the gene tests and their inputs.

**How it showed.** Deletions that a site had not left-aligned became homozygous REF, and a gene fell from a `LOG10P` of 79 to 1.4. An added insertion took an array's unlisted deletion, with a `BETA` of 0.37 for −0.55.

**Cause.** `variants pools` has no genome, and gave each added indel a `SHIFT` of 0. The annotations' indels had none at all.

**Fix.** Such an indel has the `SHIFT` `NA`, so a record of unknown REF is set aside. A sequenced file that seems to have a listed or annotated indel further to the right fails the test `targets`.

**Cost.** Sequenced sites must left-align their indels. A list that got its pools from 0.5.0 does not show which shifts are unknown, so it must be made again.

**Test.** `an_indel_that_joins_an_anchored_list_is_not_taken_for_anchored` in `crates/genotypes`.
