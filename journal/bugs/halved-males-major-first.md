# Halved males are missed where the major allele is first

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** A BED from PLINK 1.9, with a list made from such files, kept males written `0|1`. All 1,000 rows on X
were wrong.

**Cause.** Where REF is the minor allele, such a male looked homozygous for the second allele, and one such call cleared
him.

**Fix.** A BED, and any file whose second allele is nearly always the minor one, is also surveyed at its rarer alleles
alone. If a share m of the people are halved males, an allele rarer than m / 2 must be ALT. The limits are 0.2 and 0.1,
so [a small share of males](halved-males-on-few-variants.md) can still be missed.

**Cost.** Two more surveys of up to 3,000 records, whose time was not measured. None of 180 windows of real people's
autosomes lost X, with 100 to 20,000 variants in 40 to 427 people. With half of the people halved, all 18 windows of
1,000 or more array variants did, where none had before. Shorter ones, and sequencing with up to 3,000 variants, were
missed.

**Test.** `halved_males_cost_x_where_the_major_allele_is_first` in `crates/genotypes/tests/genotypes/ploidy.rs`.
