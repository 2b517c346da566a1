# A site can lose all its indels

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** It happens if they are not left-aligned, or if only the SNPs have REF and ALT reversed.

**Cause.** Nothing judged a file's indels apart from its SNPs.

**Fix.** An indel that can be moved left is looked up further left in the list. Ten such losses that are over a tenth of the
file's matched indels stop the import, and three that are over 1% give a notice. If most of a file's indels match only as mirrors,
all its indels are left out with a notice, since the rest would be exchanged with their mirrors.

**Cost.** A site with many shifted indels is down until it has run `bcftools norm`. The time was not measured.

**Test.** `indels_that_are_not_left_aligned_are_not_lost_unnoticed`, which also runs the remedy, and
`indels_in_the_opposite_order_to_the_snps_are_left_out_with_a_warning` in `crates/genotypes/tests/genotypes/coverage.rs`.
