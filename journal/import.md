# Importing a site's files

## The problem

The store follows the consortium's variant list, but a site's files come in any order, by
chromosome, with extra and repeated variants. Memory must stay bounded. And when a list holds both
A/AT and AT/A, which record gives which variant is not known until every record has been seen.

## Two passes

The first pass lists each file's variants with a place to seek to, and matches them. The second
reads and encodes the chunks in parallel. A repair is the first pass and one chunk of the second.

The alternative, which we did not build, is one pass that spills encoded records and sorts them
afterwards. It inflates a VCF once rather than twice, but needs twice the disk, a second way to
parallelise, and a whole import for each repair. Inflating, both times together, was 29% of a VCF
import's profile, so it could save about a seventh. Plain gzip cannot be entered midway, and is
first copied to BGZF in a nameless file beside the store.

One thread, on a busy machine, in ns per dosage over three runs (`experiments/store-codecs`):

| PGEN | BED | BGEN | BCF | VCF.gz |
|---|---|---|---|---|
| 1.4-2.4 | 1.2-1.5 | 11.7 | 34-35 | 40-43 |

The PGEN had 212,004 people and the others 34,195. With 9 million variants of 40 people, on eight
threads (`crates/genotypes/examples/import.rs`, one run): listing 4.4 s, import 5.9 s, reading every
summary 0.4 s, and 1.0 GB at the peak. So a repair of a full-size PGEN should take seconds. For VCF
and BCF it inflates the whole site once. For that reason a repair probes some other chunks, and if
any is bad too it mends them all in the same pass.

## Readers

They are written from the specifications. DS and GT are taken from the raw bytes of each record,
since the readers need to seek, to keep a decimal exact, and never to panic.

Where the formats leave a choice:

- A person without a DS falls back on their GT, and a haploid person's GT or DS is doubled. The
  tests show that plink2 does both. A half-missing GT is missing.
- Reals go onto their grid before alleles are swapped, so that 2 - 1.877 is exactly the grid's 0.123.
- Of two records for one variant, the one in the list's orientation wins, and else the earlier.
- People whom only some files have are kept, and reported. Files with nobody in common are refused.
- The PGEN specification gives a list's people one byte up to 256 people. We read two bytes from 256
  on, and three from 65,536, as plink2's files of those sizes need: the specification's rule
  fails the tests.

Not read, with an error that says what to do: BGEN 1.1, PGEN with a separate index, multiallelic
PGEN dosages (which the specification leaves undefined), and ploidy above two.

PGEN, BED and uncompressed VCF have no checksums, so a changed bit in them can pass as data, and an
uncompressed VCF or BCF that is cut between records looks whole. Every other cut is caught; the
tests try each length of twelve files. A run of 1.5 million random mutations of those files found no
panic and no dosage out of range.

## Recurring bytes

Of all the commands that were [timed](timing-the-commands.md), importing a VCF was furthest from its limit. Parsing took 70% of it, and inflating 13%. Imputation servers return that format, and at 212,000 people and 9 million
variants each 10 ns a dosage is five core-hours.

A specialised parser for `GT:DS` would have repeated the rules on ploidy, ranges and missing values. Instead a reader now remembers what each pair of a GT's and a DS's bytes has meant, in a table of 8,192 entries,
and finds the fields' ends eight bytes at a time. Whatever it has not seen goes through the one parser. HDS and GP without a DS, multiallelic records and fields of over seven bytes are always parsed.

The check for missing stretches had turned each sampled record into floats, and now compares masks. It reads at most 2,000 variants of a chromosome, so that gain is a fixed one.

| user seconds of `bench/import_time.sh`, in three alternating runs on a very busy Xeon | `79573d56` | after |
|---|---|---|
| VCF, 20,000 people and 8,000 variants | 20.7, 19.4, 18.9 | 9.3, 9.2, 9.2 |
| BCF, 15,000 variants | 22.1, 22.0, 22.0 | 13.9, 13.7, 13.7 |
| PGEN, 100,000 variants, which only the masks help | 6.7, 6.7, 6.7 | 4.0, 4.3, 3.9 |

The stores have the same bytes. Those short files are read twice, because the check samples all their variants.
