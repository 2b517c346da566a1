# The wrong allele of a major neighbour was subtracted

**Status.** Fixed. No release had it, but 0.2.0 subtracted nothing there.

**Found by.** An outside test of the clients. A simulation of the fix found the second cause.

**How it showed.** The list had REF last, and the site a BED with the major allele first. Beside a neighbour of 82%, REF itself was subtracted, and the row
had an `ALT_FREQ` of 0.278 for 0.149, without a notice.

**Cause.** In a file without one order, the neighbour's second allele was taken if few people contradicted that, and its first was then never tried.
A major neighbour that was written like its mirror was also taken for a repeated record, and only one of the two was subtracted.

**Fix.** Both alleles are tried, and the one that clearly fewer people contradict is subtracted. If that is not clear, a file that does not state REF
loses the indel, with a notice. Two records with the same alleles are one only if their dosages agree.

**Cost.** Under a list with REF last, such a file loses a very rare indel beside another. Of 1,400 simulated split indels it lost about 620 before and after.
The wrong ones fell from about 115 to about 60, nearly all of them [a major indel beside a SNP](third-allele-beside-indel.md).
In an outside test with 5,000 people and such a list, 42 of 900 indels that had been right were left out.

**Test.** `of_a_major_neighbour_the_allele_is_subtracted_that_nobody_contradicts` and `mirrored_neighbours_that_are_written_alike_are_both_subtracted` in
`crates/genotypes/tests/genotypes/split_indels.rs`.
