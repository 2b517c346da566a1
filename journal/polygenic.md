# Polygenic offsets

Sites with relatives had to run REGENIE's step 1 beside cofit. A prototype on 24,000 simulated people in families compared four choices, on two seeds:

| offsets | null chi-square | gain at causal variants | the same, 10% cases |
|---|---|---|---|
| none | 1.09, 1.11 | | |
| each site's own ridge | 1.01, 1.03 | 10%, 11% | 2%, 2% |
| **own, and borrowed from the others' scores** | 1.01, 1.04 | 22%, 23% | 5%, 5% |
| federated ridge, which opens 100 more sums a variant | 1.03, 1.06 | 23%, 25% | 5%, 5% |

## Where the source scan runs

- **As a scan of its own,** with the scores in the second request: an analyst could then choose the scores, and so make an offset any variant's dosages.
  Sending each site the signed batches closes that, but a coordinator must then chain two scans, in studies too. It was not built.
- **Inside the planning job,** under the unsigned plan without offsets. It passes through the batches' own rules, and opens what the admitted columns' ordinary scan would.
  The price: a reconnection replays its rounds, and may compute their partial sums again.

The scores come from rows. Opening the sum of Z'r would be cheaper, but its rounded dosages and site means would differ from a scan's by a few people.
The plan keeps three bytes a variant, so a site with an empty disk needs no other site to get its offsets back. It compares them with the plan's digest, and ends the scan if they differ.

## The same bits

Dosages are rounded to a byte and vectors to whole numbers whose sizes add up to 2⁴⁵, so float64 sums are exact in any order. A chunk has about four of the variants,
and Zu for each chunk would be 20 times their size. So a query lists many chunks, and a worker answers for those that it has.
A block's variants lie in all shards, so the gateway solves its system, on 8,192 people. Conjugate gradients need about 0.3 billion multiplications for that, and Z'Z would need 4 billion.

Folds come from a hash of the sample's id. The first plan had secret folds, but a new key at one site would then change only that site's offsets, and two scans would differ by its own sum.
As the offsets are a function of the admitted columns and the freeze, no rule is needed to allow only one fit.

## The rules

A scan without offsets less one with them is each variant's sum with the offset. Admission never sees that column, so its checks hold by construction:

- Offsets are limited to 7.5 median deviations, at sites of 400 people or more. In the test, one person with every trait-raising allele otherwise supplies over a quarter of their site's squares.
- Three sites must have offsets, and carry each variant, as with `--offsets`. Weights of zero are usual for a trait that is not heritable, so such a scan runs without offsets and says so.
- The analyst states where chromosomes end, and [the sites compare that with the list](bugs/one-partys-word.md).
- The scan must be genome-wide, so the source scan opens no variant that admission has not recorded.

## Cost

These are the CPU seconds that the option adds over all nodes, from single runs of `bench/polygenic.py` at 14 sites on a busy machine. The target is 2 core-hours a trait at 620,000 people.
The synthetic list would then have 240,000 common variants among its 300,000.

| people | common variants | quantitative | binary |
|---|---|---|---|
| 620,000 | 786 | 109 | 130 |
| 620,000 | 4,062 | 286 | 262 |
| full size, from that slope | | 3.6 hours | 2.7 hours |
| 45,000 | 21,552 | 45 | 65 |
| full size, in proportion | | 1.9 hours | 2.8 hours |

So the target is not shown to be met. Both projections are probably high. The first has 50 people for each variant at the largest site, which conditions the system badly, and the second multiplies the fixed costs.
The second has about the full size's ratio, and its ridge took 4 to 12 steps of two reads each. Traits share no reads; that would save the decoding.
A source scan of all 300,000 variants ran with 4,500 people, and its export verified.

A wrong guess: the thinned variants were first those that every privacy group may sum. With one group the freeze marks none so, and the scan ran without offsets. It now fails if it finds no common variant.

## What remains

- After a new freeze that changes one person's genotypes, that person's offset moves most. The difference of two scans then correlates with their dosage at every variant, and not only at those that changed.
  If one site changes many genotypes, the difference is mostly that site's sum.
- The share of one site in the offsets is not limited. A large site's own ridge has more variance than a small one's.
- Two models that differ a little have offsets that differ a little, at all sites. That difference is a combination of dosages, and nothing checks it for outliers.

## A test that failed by chance

The comparison with a dense solve once failed for the binary trait, by 1.8e-3. It had rounded the source scores itself, from printed rows. A score near the middle of a step can go either way,
with the sites' secret dithers, and we take that for the cause. The test now reads the rounded scores from the plan, checks them against the rows to 0.52 of a step, and keeps its limit of 1e-5 for the offsets.
