# A leaner first read

**The problem.** At full size the smallest site's worker and the slow site's workers set the week's pace in turn, on Zen 5 hyperthreads. The counts and the first read are over half of the first one's kernels, and three quarters of the others'.
[The last attempt](first-read-roofline.md) left only small ideas, so we looked for a large one first, and found none. This page has what we counted, and the small steps that we took instead.

Times are from [the replay](../crates/kernels/examples/replay/main.rs) on a busy Emerald Rapids, with 12 chunks of a list of a million variants. The programs that are compared shared one core.
A *unit* is one byte product for each dense dosage. The week took about 1,650 of them, and one more percent of a scan's rows that are read again costs it 3.

## What each change gained by itself

| counts and first reads, µs a row in the week with own PCs | 212,000 people | 4,500 people |
|---|---|---|
| before | not timed beside the next line | 2.62, against 2.38 |
| counts and linear rows are finished eight records at a time | 61.0 | 2.51 |
| the score comes from digits of words | 58.5 | 2.43 |
| a panel prefetches the next one's sums | 57.1 | 2.37 |

**The score** was a product in float64, which costs 8 units. The plane is now the code less its denominator, and the residuals have two digits of words for a common trait and three for a rare one, which cost 4 and 6.
An earlier page rejected this, because the plane would have to be centred for each variant. It need not be. The rounded digits' total is known, so the mean code times that total is subtracted afterwards, and the exact total takes its place.
A sample that is set aside has the mean code in the plane. The rounding errors then meet only the codes less their mean, whose length the survey has already found.
Two digits for rare traits would have sent 3% more of their rows to a second read.

Codes with a denominator over 16,384 would cost every digit a bit, and only BGEN files of 15 bits have them in practice. They are now treated as floats, which also removed two special cases.
Our first version then no longer set their carriers aside, and a test of Σ w h² noticed.
