# Counts as everybody's sums, less those left out

**The problem.** The rule on sites' information regresses every variant on the site covariates, among each scan's people. With own PCs that was over a third of the largest site's kernels: 47 µs a row of 128.
A dense record paid twelve columns of words for each scan. A sparse one fetched a row of float64 for each listed person and scan.

## What was built

- **Dense records.** The ancestry's members and columns are multiplied once, by the same product that already gave the planes their slopes. Each scan subtracts the members whom it leaves out, or sums its own people if they are under half.
  A list pairs any even sample of a block with any odd one, by one blend. At one person in two, it then takes 53% of the steps, where the stored pairs would take 75%.
- **Sparse records.** Each listed person's terms are gathered once. A scan adds them under its own mask, eight at a time, so its cost does not depend on how many it leaves out.
- **The carrier limit's search is skipped** where the variation proves its result. The proof subtracts the most that the columns' rounding can do, which is computed when they are rounded.
- **A linear read is part of the same visit,** which replaced the code that passed its calls to the counts.

Whether a scan subtracts, and whether it uses the members' columns, depends on that scan alone. `tests/first_read/counts.rs` checks the bits alone, in company and on three instruction sets, for scans of all, half, a twentieth, one sex and one cluster.

## The options

| option | verdict |
|---|---|
| Share all site covariates, over everybody who has them | It needs a second pinned set of people, through the plan, the gateway and the worker's messages. |
| **Share the ancestry's columns, and multiply the rest for each scan** | Chosen. Those columns are pinned already. Each site covariate beyond the eight costs a scan one column of words, so 20 PCs keep 12 of their 20. |
| Bound the variation, and compute it only near a threshold | Without the product, the lower bound for a scan of half the people is about zero. |
| Estimate it from one person in eight | A small batch that explains a variant could be missed, which would weaken the rule. |
| Sum each pattern of five scans' absences once | By estimate 0.03 ns on the hard week, for blocks eight times as long. |

**A wrong guess.** The prototype skipped the carrier limit if 0.99 of the variation allowed the carriers. But where a batch explains a whole variant, the variation is only rounding, about 1e-5 of the unadjusted sum of squares. At 100,000 people that can pass for several carriers.

**A cost.** A sparse record's variation now has that rounding too, where it had been exact. The carrier limit is still exact.

## The gain

These are µs a row at the largest site, in the replay on a busy Emerald Rapids.

| counts | before | after |
|---|---|---|
| `borealis`, own PCs | 47.0 | 13.2 |
| `borealis`, shared PCs | 16.6 | 4.5 |
| `diverse`, own PCs | 43.5 | 11.1 |
| the hard week, whose traits lack 20–60% of the people | 52.1 | 17.0 |
| a lone scan with 10% cases, with its early read | 353 | 301 |

All kernels of the first line went from 0.60 to 0.48 ns a dosage. Preparing its designs took 6.9 s for 8.9, and they take 875 MB for 960.
No row changed its status. The slopes have a new dither, so 14,242 of 34,560 rows moved, by at most 5.7e-8.

## Two further steps

**Sparse records go through the samples together,** 8,192 at a time. A scan's mask and its first own column share one word for each sample, and the shared columns' terms are in float32. The next scan's words are prefetched.
The loop over the scans fell from 178 to 106 ms in the week's profile, beside 500 for an unchanged product. It takes 25 MB more.

| tried | ms | why |
|---|---|---|
| a bit for the mask, and the own column from its blocks | 178 | Half of it was the second fetch. |
| a table of float64, built for each stretch and scan | about 125 | A stretch has too few listed people to repay the table. |
| the stored word, without prefetching for the next scan | 161 | A third waited for memory, and a choice between two numbers had become a branch. |

**A linear scan takes its sums over the same kind of list.** Its calls, codes and squares need no columns, so the two planes of squares are gone. It now shares the ancestry's digits however many people it leaves out, where the limit had been an eighth.
The allowance for float64 is added up by blocks, as the sums now are. A test checks Γ and φ against exact sums for scans of a tenth and of about half, chosen by their first component.

| counts and first reads, µs a row, both steps together and sharing one core | before | after |
|---|---|---|
| the week on `borealis` | 70.3 | 68.1 |
| the hard week | 78.0 | 73.2 |
| a lone quantitative scan | 172, 179, 192 | 150, 156, 167 |
