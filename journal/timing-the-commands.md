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
