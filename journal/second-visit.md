# The second visit, and sparse variants

This describes release 0.2.0. The first visit has since been [removed, because it leaked](bugs/shared-pass-shows-more.md). Commit `91c75f3` has its
code, and its derivation in `docs/shared-pass.md` and `docs/byte-kernel.md`.

## The problem

[The first visit](first-visit.md) ends a row only if β is small. On 1,024 variants of the Borealis cohort (620,000 people), it
left 10 to 31% of a common trait's fitted rows and 78 to 95% of a rare trait's. Each of those took a profile round, which by its
layout sent 226 bytes, and 378 if it took another.

All timings here are from a shared machine that had three to seven runnable processes for each core. They vary by a third from run to run.

## A new stage, or today's rounds?

We started today's profile round from the first visit's estimate, and looked at what it then sees. The step that remains was below
1.5e-4 in 97% of the rows, so one round is nearly always enough. The round's time was spread evenly over its instructions: about a
quarter each for the products with the columns, for forming the two combinations and for the scalar terms, and the rest for the
exponential, decoding and loading the design. Sharing the residualised genotype would save one of the combinations at most, and each
scan's point differs anyway. So we kept the round, its kernel and its truncation bound, and changed what it sends.

## The wire

The range check already cost a round. It now also carries sizes, from which the widths follow
(the derivation was in `docs/profile-rounds.md`). The figures are for three traits (10%, 0.68% and 0.2% cases) and 512 variants.

| design | bytes for a second visit | rows that need a third, of 824 |
|---|---|---|
| fixed 32-bit and 64-bit fields, counted from the layout | 226 | not measured |
| units from the sites' sizes | 121 | 150 |
| units from the lengths with which fits end, and a more exact start | **90** | **71** |

- **Our first units were too fine.** We took the pooled vectors to be about as long as the sum of the sites' parts. The parts cancel:
  the median sum of sizes was 4e-2 for the cross information, and its pooled length 1e-4.
- **Most third visits came from the first visit's rounding.** Its narrow cross information put the covariates 8e-5 off, which the bound on SE
  cannot absorb when SE is 0.2. Finer units for such rows cost 3 bytes for each second visit.
- **Rounding itself costs few visits.** At 20,000 people, units a thousand times finer saved 6% of a lone scan's further rounds and 12% of a group's.
  With units fifty times coarser, the four pooled-fit tests that we ran still passed, as the bound should ensure.
- **Rejected: letting fields wrap, with a check word.** That needs no sizes at all, but a total that leaves its word fails its tag.
- **Not tried: the covariates' score in a round of its own.** Its total would allow narrower fields for the other two vectors, by our count 15 bytes,
  for a third round trip.

## The kernel

Two changes serve common variants. If every linear predictor moves little, the kernel works with the odds of being a case, which needs no
signs, and takes the gain from short float32 products. And a small change of the covariates is moved into the genotype, which saves one
combination. The fastest of 80 runs on 220 rows at 212,000 people went from 55.5 to 50.5 ms, which is 1.08 ns a dosage. We had expected 18%
from counting instructions.

A rare variant whose non-carriers' series is not accurate enough reads everyone, often in float64. That happened for 47 of 347 rows at the largest
site, because each site had an equal share of the tolerance. With shares by weight it was 136 of 3,447 over all sites. We then doubled the tolerance, since
about half of a sample of those missed it by less than a factor of 2.5, and did not count again.

**The second visit is still the largest part of the workers' arithmetic for a rare trait.** We did not build byte products for its three vectors,
which by instruction count would save a tenth. About a fifth of its time in a run of 30 scans went on streaming a design for the few rows that a common
trait has in one chunk.

## Sparse variants in the first visit

For a sparse record, the scans are in the lanes and the non-carriers come from moments. These are nanoseconds for a dosage and a scan, with 30 scans and 100,000 people, for both tasks together:

| allele frequency | sparse kernel | dense kernel |
|---|---|---|
| 1% | 0.062 (0.146 on AVX2) | 0.204 |
| 3%, where records stop being sparse | 0.179 | not measured; its work does not depend on the frequency |

So every record that is stored as a list takes this kernel. It uses float64, because float32 would need a variance for each sum, and could not serve
traits in large units. Being exact, it also ends more rows: 16 scans sent 90.0 bytes a row with it, and 94.6 without.

A carrier costs 75 ns, three times our estimate, and we have not found out why. We did not put the scans in the lanes for the second visit.
Only the rare traits need it for most variants, so by instruction count it would save the fetching but no arithmetic.
