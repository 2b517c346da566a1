# `meta` and scores kept A/T SNPs of the other strand

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** A cohort of another ancestry had 10% of its SNPs on the other strand, and 52 of 500 A/T SNPs got the wrong sign. A score without
`other_allele` had 32 of 840 weights reversed.

**Cause.** `meta` called the strand checked after one telling frequency. The score's reader did not count a lone allele that fits only the other strand.

**Fix.** In [one matcher](../outside-tables.md), such a lone allele counts. With mixed strands, an A/T or C/G SNP is kept only if its own frequency leaves a doubt of under
0.1%. One that goes against the file's order of alleles needs its frequency too. `lookup` now follows these rules.

**Cost.** A file with mixed strands loses those SNPs near a frequency of a half, and all of them if its ancestry is distant. A score's limit fell from 1% to 0.5%.

**Test.** `crates/genotypes/src/outside/tests.rs`, and `tests/e2e/test_meta.py`.
