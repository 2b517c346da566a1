# Fewer products, and quicker designs

**The problem.** At full size the largest site's workers set the week's pace, and a third of their time was the first read's product, at its instruction limit.
A logistic dosage took 76 byte products and a linear one 61, counting a word as 2 and a float64 as 8. Building the week's designs cost each worker 33 s more.

We fitted the week on 1,024 variants of 620,000 people in one process, counted each site's second reads, and replayed the largest site's tasks ([the program](../experiments/recipes/replay.rs)).
So few variants overstate the share of true hits. A second read costs about 300 byte products, so saving 11 is a loss once it sends 3.5% more rows to one.

## Logistic scans

The table has the largest site's dense rows that were read again, in percent, with each change alone. Common traits are the mean of two to six.

| change | saves | `borealis`, own PCs: common | rare | `diverse`, own: common | `borealis`, shared: common | kept |
|---|---|---|---|---|---|---|
| none | | 9.6 | 20 | 25 | 38 | |
| one digit for Σw'h³ | 2 | | | +0.1 | | always |
| a byte for Σw''h⁴ | 1 | +0.1 | +1.6 | +3.5 | | no |
| bytes for Σwhz | 11 | +1.4 | +12 | | | |
| the same, with a range for each variant | 11 | +1.1 | +10 | +3.2 | +9.5 | large sites, common traits, own PCs |
| no Σw''h³z, but Bessel's bound on it | 11 | +2.6 | +16 | | | no |
| that sum on one person in 8, drawn in secret | 9.6 | +0.7 | +12 | +0.7 | +0.2 | common traits, or shared PCs |

The last four rows' first three columns were measured on top of the two before them. The fifth power always has a byte now. A common trait with own PCs takes 52 products, and a rare one 73.
**The column for shared PCs is wrong,** because this program [misaligned seven sites](fewer-products.md#why-rows-are-read-again). We tried the choice that rested on it again, with six common traits and shared PCs in the aligned replay.
Bytes for Σwhz raised the largest site's rows that are read again from 4.8% to 5.0% on `borealis`, from 13% to 15% on `diverse`, and from 16% to 20% with hard traits. They saved about 13 µs a row and cost up to 8, in single noisy runs. The next two sites lost more on `diverse`, so shared PCs keep their words.

The draw is bounded by Hoeffding's lemma, as a dither is, so the verdict needed no change.

**The recipe follows the scan and the site, not the variant.** The rows that fail are those of small variance, so a choice for each variant would spare `diverse` its extra reads, which cancel about all that the bytes save there.
But it needs both sets of columns, and memory is short. It was not built.

**Wrong guesses.** We expected a range for each variant to remove the bytes' cost, and it removed a quarter. We expected all high orders to be harmless in bytes, but a rare variant's h⁴ is far below one step.

| not built | why |
|---|---|
| Sampling Σw'h²z | That sum is not small, since a variant's variance follows ancestry. By estimate it fails beyond a β of 0.035 even with one person in two. |
| Subtracting a constant from w, and sharing unweighted sums | Weights vary by about 40% and some people are left out, so it gains one bit and no product. |
| Words for the score and for Σwh² | They would save 7 of 52, for three more planes and special cases for X and floats. |
| Winograd's or Strassen's products | Each needs a spare bit in both bytes, and one bit of Σwhz costs more second reads than they save. |
| Bytes on AVX2 | Widening their sums takes a second multiplication, so they cost what words do. |

## Linear scans

Two of the week's six quantitative traits have units so large that float32 planes could not serve them. All their rows took the float64 projection, at about five times the product's cost.
But a linear model needs no residual: its planes can be the codes themselves and their squares, which are exact. Only the columns are rounded, to as many digits as the trait's unit calls for.
That needs no regression on the components, no dithered planes and no visits to people without a call. It also gives the calls and the mean, so a lone scan's counts stop once they have seen enough carriers.

Of those two traits' dense rows, 0.3% now need the projection on `borealis`, and 6% on `diverse` with shared PCs. One digit for the basis failed 4% to 5% of rows even with a unit of 0.2, so there are nearly always two.
Float dosages take the projection.

## Designs

The time went to Gram-Schmidt, which streamed all earlier columns four times for each new one, in SSE2. Well-conditioned leading columns now go through Cholesky QR, and the rest as before.
The loops over long columns use the widest vectors. Replaying the gateway's coefficients at the workers would have spared only them, whereas this also serves null fits and look-ups.
Our first version still ran in SSE2, because its closure was not inlined. It gained 1.4 times.

## The result

These are ten of the week's scans at the largest site of `borealis`, replayed side by side in three turns on a heavily loaded Zen 5. The new figures include [the work on second reads](less-second-reading.md), sparse rows among it.

| | before | after |
|---|---|---|
| first reads, in ns a dosage | 0.39, 0.39, 0.43 | 0.29, 0.30, 0.53 |
| all the kernels | 0.67, 0.67, 0.73 | 0.54, 0.56, 0.99 |
| building the designs, in seconds | 4.2, 3.5, 3.1 | 2.0, 1.8, 2.1 |
| their memory, in MB | 327 | 303 |

In the third turn even the unchanged counts took twice as long. A lone logistic scan gained nothing, since it now cuts two more planes. A one-thread worker still peaks at 1.19 GB for the week.
Over half of a design is its rows of floats, which were left alone. What remains of building is mostly waiting for memory, in passes such as those of refitting the site's own coefficients.

Against `8e607596` on the same machine, over all processes, a lone quantitative scan took 1.02, 1.07 and 0.87 times less CPU, and one with 10% cases 1.04, 1.07 and 0.82.
An earlier run had shown 1.8 and 2.2, but only because the workers read ahead before the benchmark's clock started.
