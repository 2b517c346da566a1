# One site's XY file makes much of X pseudoautosomal

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** Two probes near 92 Mb that Illumina codes as XY made the union rename 81 of 200 variants on X. Another site's men stayed halved there, and rows were off by up to 0.018.

**Cause.** The union named everything between two XY positions XY, and the import believed the name.

**Fix.** The union renames nothing between the regions of the known builds. Only an anchored list's build makes a position pseudoautosomal.

**Cost.** Under a list that is not anchored, the name PAR1 no longer keeps men's dosages of unknown scale.

**Test.** `only_the_build_makes_a_position_pseudoautosomal` in `crates/genotypes/tests/genotypes/ploidy.rs`.
