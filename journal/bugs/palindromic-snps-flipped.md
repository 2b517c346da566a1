# A/T and C/G SNPs on the other strand are used

**Status.** Fixed. [Cases without enough evidence](few-palindromic-snps-flipped.md) remain.

**Found by.** An outside test of the input files.

**How it showed.** Their rows were wrong, with status `OK`. Only a genome-wide scan gave a notice.

**Cause.** The alleles cannot show the strand, and frequencies were compared only after the rows were published.

**Fix.** Where other SNPs of a file are on both strands, the import leaves out the A/T and C/G SNPs of those chromosomes.
Where they alone are flipped, [the freeze is refused](../../docs/quality-control.md#the-strand-at-the-freeze). The sites vote on each
variant's commoner allele, and a site is named if it loses far more often at A/T and C/G SNPs than at the variants around them.

A comparison in each batch would have opened no new total, but was rejected. It cannot protect a look-up of one variant, the coordinator
would choose the variants of a verdict, and a large flipped site would make the others look wrong.

| real clusters | sound, and refused | one site flipped, and it alone named |
|---|---|---|
| `--preset diverse`: 3 sites and 600 variants, 6 sites and 2,000, and 4 sites with 300 people in all | 0 of 36 | 36 of 36 |
| runs of 300 or 5,000 neighbouring variants of the two real cohorts, in sites of 25, 50, 75 and over 200 people, the largest flipped | 0 of 20 | 20 of 20 |

**Cost.** A freeze reads each chunk's table once more, and opens [two counts of sites for each variant](../../docs/threat-model.md#the-votes-on-alleles).
One flipped site holds up a new freeze until it corrects or excludes those SNPs. The protocol's version is 6.

**Test.** `tests/e2e/test_strands.py` has the refusals and both remedies. The tests in `crates/qc/src/alleles` have 400 sound
consortia, with drift, linkage and small sites, and 200 with flips. `palindromic_snps_are_left_out_where_others_are_on_both_strands` in
`crates/genotypes/tests/genotypes/alleles.rs` shows the import's part.
