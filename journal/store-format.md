# How the store holds dosages

## The problem

A Borealis scan reads 5.58e12 dosages and may spend about 1.5 ns on each, arithmetic included. As
16-bit words they are 11 TB, so the disks would set the pace. Through a general compressor they are
small, but decoding alone would use up the budget. The store must also be lossless, since rounding
to PGEN's grid pushed 31-42% of variants past 1e-6 (prototype figures).

All figures below come from `experiments/store-codecs`, on one thread of a Xeon with AVX-512. The
machine was **busy** (load 15 to 45 on 32 cores), and files were in memory, so they show CPU cost
and not disk speed. Times are ns per dosage, as the range of three runs.

## Encodings tried

The first 1,024 variants of the largest site of `synth --preset borealis` (212,004 people):

| encoding | bytes per dosage | encode | decode |
|---|---|---|---|
| dense 16-bit words | 2.000 | 0.4-4.1 (page faults) | 0.18 |
| sparse pairs of gap and code | 1.302 | 5.4-5.8 | 0.34-0.35 |
| words through zstd 1 | 0.435 | 5.5-6.5 | 2.2-2.7 |
| words through zstd 6 | 0.413 | 26-28 | 1.9-2.2 |
| **layers** | **0.329** | 0.9-1.3, with the write | **0.10** |

A *layer* is one bit for each value that is left, saying whether it differs from one common value.
The commoner homozygote is peeled off first, then the heterozygote, the other homozygote and
missing. Only what is left is written as 8- or 16-bit codes. A layer that would take less than a
twelfth of its values is left out, so an all-fractional variant is plain words. Where at most one
person in 16 differs from the homozygote, gaps replace the first layer and the variant decodes as
sparse. Those two thresholds come from counting bytes, and were not tuned.

On these data there is no trade-off between size and speed. Layers are smaller than zstd's output, and
decode faster than words can be copied, because a sixth as much comes from memory. On dosages that an
imputation program wrote there is one: [zstd on top of layers](trade-offs.md#compression-against-disk-rate).

Whole stores, index included, against the PGEN that they came from:

| data | PGEN | store | ratio | import |
|---|---|---|---|---|
| Borealis, 212,004 people, 4,096 variants | 0.439 | 0.354 | 0.81 | 1.4-2.4 |
| the same, as plink2 rewrites it | 0.429 | 0.354 | 0.83 | 1.8-2.3 |
| `plink2 --dummy` with `dosage-freq=0.9`, 20,000 people | 1.430 | 1.330 | 0.93 | 3.5-5.2 |
| real hard calls (shapeit4's example), resampled to 20,000 people | 0.061 | 0.067 | 1.10 | 0.7-1.1 |
| the same real calls, their own 300 people | 0.070 | 0.192 | **2.7** | 5.3-7.8 |

The last row misses the aim of 1.25. Each variant costs 25 bytes of table and 6 of header, which
300 people do not spread, and PGEN stores a variant as its difference from a neighbour in linkage.
We do not, so that any one variant can be read alone. At 0.354 bytes, all of Borealis is a
projected 2.0 TB.

## Genotypes in linkage

`cofit synth` draws each variant by itself, which denies PGEN its best trick. `bench/store_size.py` has
plink2 write PGEN files, without phase, from a megabase of a coalescent simulation of Europeans, and from
Debian's real genotypes. The panel for imputing has 2,500 people. The ratio is to the `.pgen` and `.psam`,
since a store lists its people too. Import times are CPU, the range of three runs at a load of about 40.

| data | variants, of 20,000 people | PGEN, bytes a dosage | ratio | of 4,500 people | of 1,000 | import of 20,000, ns | of 1,000 |
|---|---|---|---|---|---|---|---|
| imputed by minimac4 | 5,893 | 0.480 | 0.96 | 0.97 | 1.04 | 1.5-2.0 | 3.7-4.1 |
| imputed by Beagle | 5,893 | 0.190 | 0.94 | 0.96 | 1.14 | 1.2-1.3 | 3.4-3.6 |
| minimac4's best guesses | 5,893 | 0.061 | 1.05 | 1.14 | **1.75** | 0.8-0.9 | 2.5-2.6 |
| sequenced, all variants | 50,662 | 0.008 | 1.16 | **1.39** | **2.15** | 0.5-0.6 | 1.9 |
| sequenced, 20 alleles or more | 5,603 | 0.064 | 1.06 | 1.16 | **1.55** | 0.9-1.2 | 3.9-4.2 |
| array (so few variants that start-up is most of the import) | 207 | 0.219 | 1.06 | 1.09 | **1.28** | **6.5-9.6** | **20-25** |

| real data | people | variants | PGEN, bytes a dosage | ratio | import, ns, nine runs |
|---|---|---|---|---|---|
| related mice, array | 1,940 | 10,300 | 0.117 | **1.55** | 1.6-2.7 |
| liver cohort, array | 427 | 352,035 | 0.196 | **1.56** | 4.3-**6.8** |
| 1000 Genomes Europeans, array | 379 | 54,051 | 0.143 | **1.81** | 4.8-**6.9** |
| the same project, sequenced | 300 | 24,990 | 0.071 | **2.91** | **5.8-7.3** |

So 1.25 holds for imputed dosages at every size tried, and for hard calls at 20,000 people. It is
**missed for hard calls of small cohorts, and on all four real files**, which are small. Of the excess, about
40 bytes a variant are the table and the record's header: nearly all of it in the three human files, and a third
in the mice, whose long haplotypes suit PGEN. At nine million variants those bytes are 0.4 GB. We left
it: the checksum is what lets one variant be read alone, and a smaller one would not reach 1.25 either.

## Decoding

A scan's kernels take a thousand people from each of 128 variants by turns, so a record can be
decoded in pieces (`Chunk::walk`). Reading, checking and decoding the Borealis site:

| decoder | whole variants | tiles of 1,024 |
|---|---|---|
| read and check only | 0.07-0.16 | |
| AVX-512: all layers in one pass, with `pdep` and `vpexpandw` | 0.18-0.26 | 0.18-0.28 |
| AVX2: layer by layer, with shuffles; first version | 0.48-0.56 | 0.49-0.53 |
| ... with masks moved by the word, and no ragged ends | 0.32-0.36 | 0.39-0.45 |
| portable: bit by bit; first version | 2.6-3.5 | 2.7-2.9 |
| ... eight at a time, from a table | 0.84-0.96 | 0.88-0.95 |

The aim was 0.15 in all, and is missed. Decoding takes about 0.10. Of the rest, the profile puts
five times as much in the kernel's copy out of the page cache as in the checksum. Mapping the file
would avoid that copy. We did not build it: a truncated file or a bad sector would kill the worker
with SIGBUS instead of being repaired, and bytes could change between check and use. The AVX2 path
avoids `pdep`, which is known to be very slow on AMD's Zen 2.

## Values that fit no grid

Decimals of up to four places, PGEN's grid, and BGEN of up to 15 bits become codes over a
denominator, in lowest terms. Everything else keeps the same layers over float32 or float64, and
decodes as reals. That includes BCF's DS, because the float32 nearest to 0.123 is not 0.123. It
costs: one synthetic site took 0.346 bytes and 0.28 ns from its VCF, and 0.566 bytes and 1.1 ns from
its BCF. A site that has the choice should import PGEN or VCF.

## Checksums and repair

The index pins a BLAKE3 digest of each chunk's table, and the table has each record's 128-bit XXH3.
So one hard variant costs two small reads, and is still checked against the inventory. XXH3 catches
accidents and mix-ups, not forgery by someone who can write the site's disk.

There is one data file, not one per chunk: Borealis has 70,000 chunks a site, and a file each would
mean as many syncs. An import syncs every 2 GiB and at the end, and the index is renamed into place
last. A new import writes a new data file, so the old store is whole until that moment.

Equal dosages always give equal bytes, whatever form they came in. (The tests import real genotypes
from five formats and get one inventory.) So a repair simply overwrites a chunk where it lies: good
bytes are replaced with themselves, and a concurrent reader or a crash can see nothing worse than
the damage. Readers keep no file open, and so need no notice of it.
