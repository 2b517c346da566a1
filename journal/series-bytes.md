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
  Failed series fell from 20.6% to 13.1% of common rows, and reads rose by 2% (measured).
- **The first read at a `BETA` beyond 0.8 is in float32,** since most such rows need another. That made a fifth of the rare traits' reads in float64 cheaper (measured).
- **A quantitative row starts in float64 from a guessed `SE` of 0.65,** and not 1. Between 0.7 and 1, the planes' rounding failed four rows in five.

## What was not built

| idea | finding |
|---|---|
| Widen a wrapped block by 4 and then 12 bits, and not by 10 | Under 2 bytes, for one more round. |
| Blocks of 64 fields | 4 bytes worse, since a wrap costs twice as much. |
| Send only a wrapped field's upper bits | Their sum shows the carries, which the exact totals do not. |
| Leave out the shared columns' quadratic terms, in the aim or the series | They are mostly rounding noise in the series, at 4 bits each. We estimate 3 bytes, and the bound would need a new term. |
| An aim for quantitative traits | We estimate 37 bytes for 42, and one more round. |
| Early log-F steps by O(k) series | Not tried. Ruling maximum likelihood out takes 1.7 full rounds, and the last step needs one more. Of the other 1.9, we estimate that 1.5 could become two reads in float32, for 8% of a rare trait's CPU. |
