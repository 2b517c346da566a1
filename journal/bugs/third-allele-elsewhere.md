# A third allele was counted beside a record without ALT, or from another file

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The list had REF last, as `G>A`. A site had `A .` beside `A>T`, or had `A>G` in one file and `A>T` in another of the same people. Copies of T
counted as A, without a notice. So they did for an indel with its SNP in another file, and in a file that was not sorted.

**Cause.** Third alleles were sought only among consecutive records of one file that have both alleles.

**Fix.** A record with one allele is judged as the listed variant that it supplies. The records of its position elsewhere in an unsorted file, and in other
files of mostly the same people, are judged as its neighbours are. They are first turned to the record's own order and strand. An allele that several
files have is subtracted once. [The same cases remain](third-allele-beside-indel.md) as within one file.

**Cost.** The files concerned are listed a second time. The time was not measured. We divided 24,990 real variants of 300 people between two files, as SNPs and
indels or as common and rare. Under a list with REF first, files that had one order of alleles lost none. Where one had the major allele first, the site lost 3 indels
with a notice, as it does from one such file, and had lost 0 to 2. With a dozen of the list's SNPs the wrong way round, a BGEN of rare variants cost 1.
Under a list with REF last, 1 to 7 variants had had other dosages than from one file. They now have the same, or are left out with a notice.

**Test.** The last three tests in `crates/genotypes/tests/genotypes/shared_positions.rs`, and `tests/e2e/test_shared_positions.py`.
