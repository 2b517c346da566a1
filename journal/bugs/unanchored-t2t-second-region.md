# Under a T2T list that is not anchored, the second pseudoautosomal region counts as X

**Status.** Fixed.

**Found by.** [A trial of real tools' files](../real-files-trial.md).

**How it showed.** That region begins at 153,925,835 in T2T-CHM13, so men were taken for haploid there. With half of X's variants in it, their heterozygous calls failed the test `scale`, which cost the file its X.

**Cause.** Without recorded bounds, only the ends of X that are pseudoautosomal in GRCh37 or GRCh38 were in doubt.

**Fix.** Those of T2T-CHM13 are in doubt too.

**Cost.** One more megabase needs an anchored list if men's scale is not plain.

**Test.** `test_a_t2t_list_that_is_not_anchored_keeps_all_of_x`.
