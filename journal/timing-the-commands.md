# Timing the other commands

**The question.** Beside the week, which finished feature is furthest from what the hardware allows?

These are single runs through the command line, on a Xeon with three to six times as many threads as cores, which about doubles each time. The data were newly drawn.
The last column is **projected** in proportion, to 620,000 people and 9 million variants, of which `--site-pcs` takes at most 50,000. Exports were not timed again: see [their figures](export-memory.md#figures).

| feature | input | CPU | at full size, core-hours |
|---|---|---|---|
| import of VCF; BCF | 20,000 people | 120; 75 ns a dosage | 190; 120, once |
| import of BGEN; PGEN; BED | the same | 15; 3.4; 2.4 ns | 23; 5; 4, once |
| imputation into a file | 3,400 people, 55,500 variants | 163 ns, of which the kernel has 69% | 250, once |
| Cox, with 10%; 0.2% events | 124,000 people, 2,000 variants | | 26; 47 a scan |
| `--polygenic`, beyond its scan: quantitative; binary | 62,000 people, 9,600 common variants | 40; 51 s | 2.8; 3.5 a trait |
| `--site-pcs 10`; a scan with them, against supplied ones | 62,000 people, 2,700 pruned variants | 50 s; the same | 2.6, once |
| X; conditioning, against five plain scans | 40,000 people, 6,000 variants | 1.10; 1.08 times | |

Imputation takes the most, but is already [five times quicker than minimac4](imputation-results.md#time-and-memory). Its kernel must also keep its bits, since a site repairs its store by imputing again.
The profile of `--polygenic` is flat, and Cox has [a count of its own](cox.md#tiles), which it is within about twice of on a quiet machine.

A VCF's import was seven times its inflating, and [is now half of that](import.md#recurring-bytes).

## Beside 0.4.0

`bench/features.py` times each feature as a user meets it, for `c0e1b6ed` and then for the new program. A scan runs from submitting to holding its rows. Each cell has the CPU seconds of all processes, before and after.
*Small* is 10,000 people at five sites with 3,000 variants, and 20,000 variants for the freeze and the exports. It is the median of three runs at `9c0e21cd`, on a Zen 3 that ran other benchmarks too.
*Large* is 120,000 people with 6,000 variants, and 500,000 for those two. It is one run at `69702133` on a very busy Xeon, so ignore differences under a quarter.

| | small, command line | small, Python | large, command line | large, Python |
|---|---|---|---|---|
| a first scan | 3.2, 3.7 | 4.9, 4.4 | 7.0, 7.9 | 8.5, 8.6 |
| Cox | 4.5, 6.0 | 5.4, 6.3 | 13, 15 | 15, 16 |
| X | 5.5, 4.6 | 5.4, 5.7 | 11, 11 | 12, 13 |
| conditioning | 3.2, 3.3 | 4.1, 4.0 | 5.4, 6.0 | 7.8, 7.3 |
| `--polygenic` | 9.9, 9.0 | 14, 9.9 | 53, 58 | 57, 63 |
| `--site-pcs` | 7.3, 6.5 | 8.9, 7.3 | 43, 43 | 43, 48 |
| export as bgzipped TSV; through Python | 0.25, 0.23 | 1.0, 1.0 | 2.6, 2.4 | 2.8, 2.9 |
| the freeze | 0.55, 1.2 | | 7.3, 21 | |
| import of PGEN | 0.07, 0.06 | | 1.2, 0.5 | |
| import of BGEN | 0.15, 0.14 | | 1.9, 1.5 | |
| import of VCF | 0.72, 0.47 | | 17, 9.6 | |
| imputation | 0.20, 0.22 | | 15, 19 | |

We repeated the large runs three times at `54e7996f`, side by side on the Zen 3. Our time limit ended them early, so only these scans have both programs, and their rows were not compared.

| large, command line | 0.4.0 | now |
|---|---|---|
| a first scan | 10.5, 10.3, 10.6 | 8.2, 7.6, 9.1 |
| Cox | 25.5, 25.0, 25.2 | 22.8, 22.3, 22.1 |
| conditioning | 8.7, 8.3, 8.8 | 7.4, 7.0, 8.7 |
| `--polygenic`, with the change below | 85, 85, 84 | 71, 73, 70 |
| `--site-pcs` | 95, 86, 90 | 80, 68, 77 |

Python adds about a second, and most of that does not depend on the size. Small scans' waits mostly fell, for example from 8.4 to 4.2 s with `--polygenic`.

**The freeze takes two to three times the CPU,** since it now [votes on reversed alleles](reversed-alleles.md). Its wait on the large list was unchanged, it runs once, and no function has over 9% of its profile. We left it.
Small Cox scans took 1.3 to 1.5 times the CPU from the command line. We did not find out why.

**The worst recurring gap was `--polygenic`,** at eight times a plain scan. A fifth of its profile was rounding dosages to steps through float64, again in every pass. Codes whose denominator is a power of two are now rounded in words, and sparse records by their lists.
A test shows that every code rounds as before. These are the workers' CPU seconds for 80,000 people and 6,000 variants, with the programs side by side.

| | before | after |
|---|---|---|
| `--polygenic` | 30.5, 30.5, 30.4 | 24.7, 24.7, 24.0 |
| `--site-pcs 10` | 27.8, 27.7, 28.2 | 25.6, 25.9, 26.1 |

Each step of the ridge still reads and decodes its variants twice. One pass could do both products, but the vector between them is rounded by its total, so the rows would change. That was not built.

**Two kinds of rows differ from those of 0.4.0,** beyond the variants that lack calls: all of a polygenic scan, and all that are conditioned on such a variant. Both depend on how missing calls are [filled](site-fill.md).
The benchmark now leaves out the first, and conditions on a variant with all its calls. The seed that had shown the second then gave no difference.
