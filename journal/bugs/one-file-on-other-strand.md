# A/T and C/G SNPs that are flipped in one of a site's files are used

**Status.** Fixed. [Cases without enough evidence](few-palindromic-snps-flipped.md) remain.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site had two files, of 120 and 180 people, and the first had all its A/T and C/G SNPs on the other
strand. The freeze passed, and those rows were wrong with status `OK`.

**Cause.** [The votes at the freeze](palindromic-snps-flipped.md) use the frequency in all of a site's people, which the
sound file keeps on the right side of one half.

**Fix.** The import compares each file with up to three larger ones that have the same variants. If a pair has different commoner alleles far more
often at A/T and C/G SNPs than at other variants of like frequency, the site leaves out all its A/T and C/G SNPs, and every scan has a notice.
Nothing shows which of the two files is right. Correcting the file brings the SNPs back, and excluding them ends the notice.

The freeze's test, even within classes of frequency, raised false alarms for distant ancestries where the A/T and C/G SNPs were all common and
most other variants rare. The share must therefore also be clearly over twice that of the commonest other variants, or over one half.

| pairs of batches from the two real cohorts | sound, and warned | one batch flipped, and warned |
|---|---|---|
| 300 to 24,990 neighbouring variants; 1 to 150 people; split by cohort, by the first principal component, by an A/T or C/G SNP, or at random | 0 of 192 | 61 of 64 |

The three that were missed had 300 variants, and batches from opposite ends of the principal component or of a SNP's dosages.
None of 600 simulated sound sites was warned.

**Cost.** A site whose files have different people reads about 2,000 more records of each chromosome for each pair. The importer's revision is 5, so
every store is imported again, and one whose files are gone gives every scan a notice.

**Test.** `tests/e2e/test_strands.py::test_snps_that_are_flipped_in_one_of_a_sites_files_are_left_out`, with the remedy, and
`crates/genotypes/tests/genotypes/batch_strands.rs`, with sound batches, partial flips and shards.
