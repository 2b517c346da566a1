# Under a T2T list that is not anchored, the second pseudoautosomal region counts as X

**Status.** Open.

**Found by.** [A trial of real tools' files](../real-files-trial.md).

**How it showed.** That region begins at 153,925,835 in T2T-CHM13, so men are taken for haploid there. With half of X's variants in it, their heterozygous calls failed the test `scale`, which cost the file its X.

**Cause.** Without recorded bounds, only the ends of X that are pseudoautosomal in GRCh37 or GRCh38 are in doubt.

**Fix.** None yet. Anchor the list, or name the region `PAR2` in it.
