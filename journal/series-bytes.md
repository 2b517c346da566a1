# Where a row's reads and bytes go

Which rows does the shared pass leave, and what do they cost on the wire? The coordinator's link decides the week's wait, so bytes came first.

## The count

One gateway logged each row's rounds, and each field's forecast and total. The data had 620,000 people at 14 sites and 4,096 variants, under the default policy.
The table has the week's rows before the changes below, in percent. A *failed series* is a first read whose verdict failed, or a second read that needed a third.

| data, PCs | traits | first read | one more read | after a failed series | Newton-Raphson from the point | separated | exact projection |
|---|---|---|---|---|---|---|---|
| `diverse`, own | 18 common | 74.3 | 19.0 | 6.4 | 0.0 | 0.0 | 0.0 |
| | 6 rare | 13.7 | 66.1 | 15.1 | 0.7 | 3.6 | 0.0 |
| | 6 quantitative | 98.1 | | | | | 1.8 |
| `borealis`, shared | common | 80.4 | 8.8 | 10.5 | 0.0 | 0.0 | 0.0 |
| | rare | 24.0 | 60.0 | 13.6 | 0.4 | 1.8 | 0.0 |
| | quantitative | 99.1 | | | | | 0.7 |

A binary row took 2.1 series with its aim, and a separated one about 4.5 Newton-Raphson rounds. With shared PCs each of those rounds sent 480 or 744 bytes.

## What was changed

Sizes are bytes a row for seven scans of `diverse` with shared PCs, of which two were rare. They come from replaying the logged totals through a model of the narrow sum, unless they say "measured".

- **Newton-Raphson rounds have units that follow the step, and forecasts.** The information needs only the precision of the present step, and its covariates' block less still, since that reaches `SE` only through
  their correlations with the genotype. The error is bounded afterwards, and a round that was too coarse is repeated. A round's fields fell from about 620 bytes to 180, before wraps.
  This replaced the pairs of 32-bit numbers in a word. Our first forecasts left out the log-F penalty, which is added after the sum, so the loss and the genotype's information missed by 2^16 and wraps cost 14 bytes a row.
- **Each shared column of the aim is its own kind of field.** A leading component's products with a variant are a hundred times those of age, and one width had to hold them all. Alone this saved 6 bytes of the series' 90.
- **The scans of a group learn their widths together, and leave out one outlier in 100.** A scan's own sample had 32 totals of a kind, whose largest is a poor guess of a heavy tail. Together with the last change, the series took about 79 bytes.
- **A row with shared PCs is read again from a smaller `BETA`.** With an `SE` under 0.02, a series from the first read passed for 5% to 20% of rows at a `BETA` of 0.02 to 0.03, against 92% with own PCs.
  Failed series fell from 20.6% to 13.1% of common rows, and reads rose by 2% (measured). [Each site's own choice](#fewer-second-reads) then replaced this rule.
- **The first read at a `BETA` beyond 0.8 is in float32,** since most such rows need another. That made a fifth of the rare traits' reads in float64 cheaper (measured).
- **A quantitative row starts in float64 sooner.** With a guessed `SE` of 0.7 to 1, the planes' rounding failed four rows in five. The limit is now 0.18, because such rows' tolerance fell from 9e-7 to 2.4e-7.
  That keeps them within the 3e-7 that the tests ask for, whatever the dither, and costs about 1 byte with own PCs.

## Fewer second reads

At full size the largest site's workers set the pace, and most of their second reads were a rare trait's common variants. Every site logged its bound at the aim, with each input set to zero in turn.
We had expected the matrix Σ w'h zz' to dominate. **It was that matrix's first row,** Σ w'h z, which made about 80% of the largest site's bound. It was bounded by the Cauchy-Schwarz inequality,
although it is nearly a multiple of Σ w h z, which the site has. `BasisSummary::intercept_row` now uses that, and does the same for the change in the weights at a second read.

The aim already gives each site its bound at the maximum. So below a `BETA` of 0.12, each site decides for itself whether to read again. After a failed verdict all sites still do.
The figures are visits to everybody, for each row of a rare trait on `borealis` with own PCs, computed from the logged bounds. A sparse row counts by its carriers.

| rule | all sites | the largest site |
|---|---|---|
| a public limit on `BETA`, as before | 0.55 | 0.55 |
| the best public rule, which knows every site's bound | 0.55 | 0.55 |
| each site chooses, with the old bound | 0.39 | 0.39 |
| the same, with 70% of the tolerance divided by weight and not 35% | 0.38 | 0.35 |
| each site chooses, with the matrix's other rows bounded 30 times more tightly instead | 0.35 | 0.37 |

With the choice and the first row together, the largest site read 0.17 dense variants again for each such row, and not 0.48 (measured). Failed series fell from 6.5% to 1.1% of common traits' rows, and from 12.7% to 6.1% of rare ones'.
Dividing 80% by weight saved the largest site 5% more reads than the 65% that we chose, but cost the smallest 8% more, and that site's one worker is the next limit.

The choice is never sent, and is the same in any retry. The [threat model](../docs/threat-model.md#what-remains) says what its timing and a failed verdict show.

## A mean that lost its digits

A test of traits in large units found an error of 4.2e-7, which we first blamed on the dither. It was the same in every run. The counts kept a float dosage's fraction of a code in float32, so the mean
that fills missing dosages had lost digits, and the missing people's residuals magnified that. The counts now add what float32 leaves out.

## The result

These are single runs of `bench/week.py` and `bench/rare_trait.py`, with 4,096 variants on a busy AMD EPYC. Bytes hardly depend on the load, but the ratios of CPU do.

| | `diverse`, own | `diverse`, shared | `borealis`, own | `borealis`, shared |
|---|---|---|---|---|
| the week's bytes a row, and the aim | 43 before these changes; 50 | 99.9; 100 | 39; 50 | **89**, from 102; 80 |
| a 0.2% trait's bytes; the aim is 600 | 95 | 231 | 72 | 174 |
| its CPU over that with `min_carriers=1000`; the aim is 1.5 | **1.54** | **1.54** | 0.98 | 0.97 |

With shared PCs a binary row has 65 fields. Each takes 2 to 3 bits more than its own total needs, for the margin, the whole bit and the checksum, so the next gain is to send fewer.
The gateways' series now run in AVX-512 or AVX2. That paid for the aim's new bound and no more, since their time goes to gathering the expansions from memory.

## What was not built

| idea | finding |
|---|---|
| Widen a wrapped block by 4 and then 12 bits, and not by 10 | Under 2 bytes, for one more round. |
| Blocks of 64 fields | 4 bytes worse, since a wrap costs twice as much. |
| Send only a wrapped field's upper bits | Their sum shows the carries, which the exact totals do not. |
| Leave out the shared columns' quadratic terms, in the aim or the series | They are mostly rounding noise in the series, at 4 bits each. We estimate 3 bytes, and the bound would need a new term. |
| Compute Σ w'h zz' for rare traits | It would double their first read, and the table above shows how little the other rows give. |
| An aim for quantitative traits | We estimate 37 bytes for 42, and one more round. |
| Early log-F steps by O(k) series | Not tried. Ruling maximum likelihood out takes 1.7 full rounds, and the last step needs one more. Of the other 1.9, we estimate that 1.5 could become two reads in float32, for 8% of a rare trait's CPU. |
