# Where the week's CPU goes, after the shared pass

**The problem.** The shared pass was built from a prototype's estimates, which promised six to nine times less CPU. Nobody had timed the whole. It gained 1.0 to 1.7 times on AVX2.
All figures are single runs. Those with VNNI are from a Zen 5 with several times more runnable threads than cores.

## The first read is near its roofline

`cargo run --release -p cofit-kernels --example first_read -- PEOPLE 128 LOGISTIC LINEAR`, in ns a dosage a scan, as the median and the best:

| people | scans | first read | counts | roofline |
|---|---|---|---|---|
| 44,000 | 24 and 6 | 0.30, 0.27 | 0.02 | 0.19 |
| the same on AVX2 | | 0.68, 0.64 | 0.03 | 0.70 |
| 2,800 | 24 and 6 | 0.56, 0.48 | 0.11 | 0.19 |
| 44,000 | one logistic | 1.11, 0.88 | 0.24 | 0.16 |

We left it alone, since it is an eighth of the week. Its precisions are the prototype's: one byte for Σwhz doubled the failures there.

## The profiles

| ns, VNNI | all | float kernels, mostly second reads | first read and counts | carrier limit | reading and decoding | gateways |
|---|---|---|---|---|---|---|
| `diverse`, own PCs, `d7aac22` | 3.35 | 1.5 | 0.4 | 0.20 | 0.14 | 0.66 |
| `borealis`, shared PCs, with the faster limit | 1.87 | 0.55 | 0.25 | below 0.01 | 0.06 | 0.68 |
| `diverse`, own PCs, 40,000 people, `7837256` | 23.5 | 5.6 | 0.6 | 0.6 | | 11.0 |

The estimates had left out the work for each row, and counted on far fewer second reads.

## What changed

- **The benchmark counted quality control as part of the rate.** The survey was over a third of a lone linear scan's workers' time. It now runs before the clock starts, so earlier figures are too high for both programs.
  Holding back the last batch would have done that too, but might have left out deferred rows.
- **The carrier limit read a rare variant's dosages one by one, for each scan,** until it met enough carriers. Any subset's residual sum of squares is a lower bound, so the first 32 samples and a few carriers now
  prove the count. It had been 8% of the workers' time on `diverse`. In a lone scan's profile it fell from 0.45 s to under 0.1 s.
- **Building a model streamed whole columns for each inner product.** They now go a block at a time. A lone scan's first job took 3.7 s of the workers instead of 4.0, which is within the noise.
- **A worker built the gateway's whole model** to get its design, and so the basis twice. The gateway now sends what it found. This was not timed by itself.
  With both, the first job of the `diverse` week with own PCs took 106 s, against 140 for `8e60759`. With shared PCs it takes 6% to 30% longer than that commit's.

## The first run

This is `7837256` over `8e60759` on AVX2, with quality control still in the rate. The week at 620,000 people ran out of time.

| workload | times less CPU |
|---|---|
| the week at 40,000 people, own PCs; shared | 1.28, 1.32; 0.78, 0.87 |
| lone scans of 10% cases, 0.2% cases and a quantitative trait | 0.93, 1.66, 0.76 |
| options at 40,000 people | 1.04 to 1.45, but 0.73 without site intercepts |

[The guide](../docs/performance.md) has the second run. In both, up to twelve clusters ran at once, so the lone scans competed for memory.

## What is left

- A lone scan reads each chunk twice, for its counts and its first read. Reading and decoding are a third of its workers' time.
- A lone linear scan took 12.0 ns in the second run, against 5.1 before. On the Zen 5, held to AVX2, it took 4.9 ns, of which the first read and the counts were 1.5. We did not find the cause of the difference.
- A rare trait's first read is mostly an aim, and could use a cheaper recipe.
- With shared PCs at a small site, a row costs the gateway more than it did.
