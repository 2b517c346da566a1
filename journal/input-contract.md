# Should the importer infer what a genotype file means, or should the site declare it?

## The problem

The importer inferred a file's order of alleles, its people's ploidy and the scale of their dosages from the values, in about 2,300 lines. Over twenty kinds
of file still gave wrong rows, and about as many sound ones lost data. Each new inference caused another such pair, because a sound file and a faulty one can
have the same bytes.

## The options

1. **More inferences.** The pages in `bugs/` show that this did not converge.
2. **Require a normalised VCF with haploid men.** That is simple, but every site would convert its files, and most of the faults came from conversions.
3. **Declarations, as plink2, REGENIE and Hail have.** Meaning comes from the format, the list and the site. A test can stop an import or set records aside,
   but never chooses a reading. We took this one. `docs/preparing-data.md` has the rules.

## Where the first draft of the rules was wrong

- **Halved men in a file with REF last.** The test `scale` first read values as the file has them. In plink2's default BGEN, halved men then have 1 and 2, and
  passed. It now counts the file's ALT and the list's.
- **A false `haploid_ds = "0-2"` beside haploid calls** passed, because people with such calls were exempt from `scale`. They now are only if their DS is doubled.
- **"A whole copy from the call"** is reached by sound best guesses in two cases. One exact tie puts a haploid dosage 1 away after doubling, so the limit there
  is 1.8. Among k alleles a homozygous best guess can be 2 - 2/k away.
- **Sex from ploidy.** plink2 calls an uncertain man `0/1` or `.`, so one without a certain call was taken for a woman and halved. His sex is now unknown.
- **Sex for a file of Y or of a pseudoautosomal region.** It has no ploidy of X to go by, so a person's sex in any of the site's files holds for the others.
- **Men in the pseudoautosomal regions** are haploid in plink2's exports without `--split-par`. A record there with a haploid call is read as X.
- **A list that is not anchored, and a BED, can both have a major insertion first.** `AT>A` beside `A>G` then counts G with A. Such a list now
  [matches no indel of unknown REF](bugs/unanchored-list-takes-mirror.md).
- **The test `frequency`** also covers an indel whose mirror is listed. It is the only sign of a VCF that states such an indel's REF falsely.
- **A draft of `ref` can be circular.** A BED ordered by frequency agrees with a list that was made from it. Under a list that is not anchored, `strand` is now
  drafted where it is enough.

## Choices

- The tests of ploidy and scale read up to 2,000 evenly spaced records of each of X, Y and MT before the import, so that all shards agree. Reading every record
  would double the cost of X. Each other record is held to the same rules when it is read, and is set aside alone.
- "Near 1" is within 0.02. A halved carrier has exactly 1, and a sound one passes through that band only at even odds.
- A waiver of `calls` uses the dosages, since its purpose is an array's calls beside imputed ones. A waiver of `ploidy` reads a DS beside a diploid call as
  diploid, which is what plink2 writes.
- Stores of earlier releases are not imported again unasked, since that could set variants aside and so end the freeze. They are [compared with their files](earlier-stores.md).
- `cofit synth` keeps its sites with swapped alleles, so that its files stay the same, and writes their declarations.

## What was tried

minimac4 4.1.2 and Beagle 5.4 imputed 2,628 variants for 50,000 people from 65 markers and 300 haplotypes of 1000 Genomes, once as an autosome and once as X with
haploid men. The people were copies of the other 300 haplotypes. With the BCF, PGEN, BGEN and BED that bcftools and plink2 made of those, and subsets of X with an
R2 under 0.3 or a frequency under 1%, that gave 16 sound files. None failed a test.

Of the 20 forms in `tests/e2e/test_other_tools.py`, 9 need no line and 11 need the one that `cofit site check` drafts. plink2's VCF needs two if it calls a man `0/1`.

## What an import costs

The first measurement, of three turns, had BED, PGEN and BGEN 15 to 22% slower than e75d93ed, and BCF faster. That was mostly noise: profiles showed the same
functions with the same shares. `bench/import_time.sh` gave these seconds of CPU in five turns each on an idle AMD EPYC, as the median and the range.
Both programs wrote the same bytes.

| file | e75d93ed | now |
|---|---|---|
| VCF | 12.6 (11.1 to 13.5) | 11.5 (10.4 to 11.8) |
| BCF | 16.0 (14.7 to 16.2) | 18.6 (17.2 to 19.6), before the change below |
| BGEN | 7.7 (6.7 to 10.9) | 3.1 (2.9 to 3.3) |
| PGEN | 2.9 (2.5 to 3.3) | 2.7 (2.5 to 3.4) |
| BED | 2.8 (2.4 to 3.2) | 2.6 (2.6 to 3.4) |
| PGEN of 200 people | 4.8 (4.5 to 6.4) | 4.8 (4.3 to 5.6) |

- **BGEN** spent half of its time in a loop that allows any ploidy, phase and number of alleles. The usual block now has a vectorised loop.
- **BCF** depended on whether the compiler inlined two functions that run for each sample. They now always are. On a busy machine, four turns with 3,000
  variants took 1.67 to 1.73 s in e75d93ed, 2.20 to 2.26 s before that change, and 1.27 to 1.32 s after it.

## What remains

A false declaration or a falsely stated REF that passes the tests gives wrong rows. So do flipped A/T and C/G SNPs if the list has no `AF`, or theirs is between
0.35 and 0.65. A stale DS is missed in a record without calls, or if under three people or a tenth of the carriers show it and no other record does.
