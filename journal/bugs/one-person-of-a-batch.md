# Two scans differed in one person at the variants that only one batch has

**Status.** Fixed.

**Found by.** The author of [the rule for Y](one-mans-y-chromosome.md).

**How it showed.** Half of each site lacked a third of the variants. One trait was scanned in everyone, and another in the other half but for one person. The allele counts differed by that person's genotypes.

**Cause.** The distance check compared who is analysed, and only on Y who has calls.

**Fix.** At a freeze, each site groups its variants by the people who lack them (`disclosure/src/missing_calls`). For a new set of people the sites exchange those groupings, and repeat the distance check
in each class of variants on which they all agree. Women on Y are one such group, so the rule for Y is gone.

| option | outcome |
|---|---|
| Group variants by their number of missing calls | Not built. Two batches of one size would look alike. |
| Let each site count under its least favourable batch | Not built. It combines batches that no variant combines, and would hold men after everyone. |
| Count the differing people at every variant | Not built. Each new set of people would cost a pass over the store. |

**Cost.** A freeze decodes every variant with two missing calls once more. An admission takes one more round, and about five for a new set where there are batches. The sites then see which variants each one's batches lack.
In an outside test with arrays and batches, a first version held 5 of 109 scans at 10,900 people, and none of 62 at 57,000. It can hold the repeat of a scan by 0.3.0 once.
No further row is withheld. A hold covers the whole scan, which runs at once without those variants, or after an approval.

The rule leaves out calls that are missing by chance, a batch that lacks just one variant, and a site's batches beyond its 32 largest. Of more than 64 classes, the smaller are tested only if they have a further batch.
A site that lacks a variant counts as a batch after X, or if another site has a batch there. At first it always did, and one variant of three small sites then held 4 and 9 of ten plain scans.
[Other gaps remain](few-people-with-calls.md). If under three of the differing sites hold it, its row is withheld as before, and the scan is not held.

**Test.** `tests/disclosure/test_batches.py`.
