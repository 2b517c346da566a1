# A few A/T and C/G SNPs on the other strand are used

**Status.** Closed by [the input contract](../input-contract.md). Such SNPs are set aside unless the strand is stated or declared, and by the test `frequency` if the list has `AF`. [The sites' vote](../reversed-alleles.md) finds nearly all of the rest.
The rest of this page is about the earlier importer.

**Found by.** The work on [the check of the strand](palindromic-snps-flipped.md).

**How it showed.** Two flipped SNPs among 200 sound variants pass the freeze, and their rows are wrong.

**Cause.** The file is a valid file of other genotypes. At a single SNP, a mirrored frequency is also what ancestry or a choice of patients
can give, and at a frequency of one half a flip changes nothing that can be compared.

**Fix.** None. The freeze stops a site once enough SNPs agree, the import [compares a site's files](one-file-on-other-strand.md), and
[the guide](../../docs/quality-control.md#the-strand-at-the-freeze) lists what they miss.

- **A few SNPs, or those with a frequency near one half.** For each such flipped file there is a sound cohort that has the same bytes, so any rule on
  the files that leaves out the one also leaves out the other. Linkage with neighbouring SNPs would make a flip more or less likely, but it too differs
  between ancestries, and comparing it would open new totals. Only leaving out every A/T and C/G SNP is certain, which `exclude_palindromic` does.
- **A flip that all sites share.** The sites agree, and nothing in their files or the list names the true strand. If most share it, the freeze is refused, although it names the others.
- **A site with under 20 people.** Its votes would be close to one person's genotypes, so it must abstain.
- **Batches that were merged into one file.** Nothing says who was in which batch. Import the batches' own files.
- **A freeze by an earlier release.** This one could be fixed, but that has not been tried. The signed record does not say whether the strands were compared, so
  it needs a new format for freezes, under which every consortium would have to freeze again. A note on each gateway's disk would raise a false alarm
  whenever that disk is replaced. Running `cofit freeze` after the upgrade closes this case.

**Cost.** None.

**Test.** `tests/e2e/test_ambiguous_alleles.py`.
