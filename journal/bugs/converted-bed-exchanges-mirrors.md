# A PGEN, VCF or BGEN that was made from a BED had mirrored indels exchanged

**Status.** Fixed. [Files in which nothing shows it](false-ref-exchanges-mirrors.md) remain.

**Found by.** An outside test of the clients.

**How it showed.** The BED had the major allele first, and under 2% of its SNPs went against the list. A major insertion, written `AT>A`, gave its
dosages to the listed deletion, without a notice. So it did in a BED with fewer than ten such SNPs, and after `plink2 --ref-from-fa`, which corrects
the SNPs but no deletion and no insertion in a repeat.

**Cause.** Only a BED was suspected of an order by frequency, and only from ten SNPs. Any other file that nearly agreed with the list was believed.

**Fix.** A file that does not state REF is in doubt if one SNP goes against its order, in it or in another file of its people and format, or if only
some of its REFs are provisional. A file without SNPs is judged by its indels. The doubt ends if the minor allele is often first and often last.
A file in doubt loses each indel that is listed with its mirror, and a notice now always covers those of which only the mirror is listed. Its third
alleles are judged as in a file without one order. Nothing is matched that was not before.

A PGEN whose flags mark no REF as provisional, as after `plink2 --ref-allele`, now states REF. The documents no longer advise `--ref-from-fa` for indels.

**Cost.** [Up to 100,000 SNPs](fixes-to-indels-harmed-sound-files.md) and 1,000 indels of such a file are read once more. Of 24,990 real variants in 300 people, with 1,320 indels, files with REF
first lost none before or after, in any format, also under a list with a dozen SNPs the wrong way round. Files with the major allele first lost the same 3.
A file is still believed if it states REF falsely, or if nothing in it or beside it goes against the list, as in a BED made after `--ref-from-fa`.

**Test.** The first four tests in `crates/genotypes/tests/genotypes/shared_positions.rs`, and `tests/e2e/test_shared_positions.py`.
