# A row's rounds and bytes

## The problem

In `c44578dc`, a job of the week took 33 to 41 rounds, and a row 43 bytes of masked words with own PCs and 92 with shared ones. The gate had 15 of them, in nine rounds.
Separated rows, 0.3% of all, were deferred to jobs of their own, which were the week's five-minute tail. The targets were 25 and 65 bytes, 24 rounds, and 0.01% deferred.

Figures are of the week's 30 scans on 620,000 people at 14 sites, under the default policy. *Cluster* figures come from a site's audit log, on 2,048 variants.
*Replay* figures come from [the replay with a meter](../experiments/rounds-and-bytes/meter.patch), on 1,024 variants of each cohort, and leave out tags. Both are counts, so one run of each is given.

| cluster, `borealis` | `c44578dc` | with all that follows | target |
|---|---|---|---|
| bytes a row, own PCs; shared | 42.7; 91.6 | 29.6; 65.0 | 25; 65 |
| of which the gate, own PCs | 15.0 | 8.5 | |
| deferred rows | 0.30% | 0.002% | 0.01% |
| rounds until a job gives back its place, own PCs | 33 to 39 | 15 | 24 |
| rounds of a whole job, own PCs | 33 to 39, and 81 in its deferred jobs | 34 to 49, and 12 | 24 |

So the bytes with own PCs and the rounds of a whole job miss their targets. All rows kept their status and method, and no estimate moved by over 2e-7.

| replay, bytes a row | `borealis`, own | shared | `diverse`, own | shared | hard traits, own |
|---|---|---|---|---|---|
| with the short gate, and hard rows in their job | 32.1 | 76.9 | 37.5 | 93.1 | 32.9 |
| the thinner series, in its first form | 27.4 | 60.5 | 33.3 | | 29.5 |
| in its last form, with Newton-Raphson's forecasts | | 62.7 | | 79.8 | |
| with a second aim, and the aim's coarser vectors | | 61.2 | | | |

## Hard rows stay in their job

A first pass now takes separated rows through up to twelve Newton-Raphson steps. It still defers them if the scan asks for Firth's fit, which takes dozens.
Such a job has a tail of tiny rounds, so each gateway says when an eighth of the rows are left, frees their memory, and the coordinator gives the job's place to another.

The simulation's only deferred row was a separated one. Most of its logistic scans now ask for Firth's fit, so that deferred jobs still meet faults. A second model read that change and found the tolerances kept, though only a quarter of those scans now check the log-F row.

## The gate

A share can be proved only against a public scale, and the designs differ in where that comes from. The bytes are those of the carriers and the shares, counted from the fields' widths.

| the scale | rounds | bytes | verdict |
|---|---|---|---|
| each site's box around its value at the freeze | 1 | 0.5, and about 9 for the 7% of `borealis` and 24% of `diverse` that fail | It settles nothing for a trait that a large site lacks. It opens new totals at the freeze, and needs a new freeze. |
| the variance's power of two in the freeze, and two votes | 1 | 1, and the same for about 13% | It adds 2 to 3 MB to the freeze of 9 million variants, which every export carries, and needs a new freeze too. |
| a few fixed scales | 1 for each | 1 for each | One scale spans a factor of 15 at best. The votes would show a rare variant's variance before its carriers are counted. |
| the sum of the dosages | 2 | 1.5 | It opens a founder variant's exact allele count. |
| **a coarse total in the scan itself** | 3 | 3.2, and 12 for 3% of `borealis` and 10% of `diverse` | Chosen. |

Only the last was built. It costs about two bytes more than a freeze's hint on easy data, and about as much on hard data, since it follows each scan's own people. It changes no stored format,
and opens only a coarser form of what was opened before. A single vote would not have shortened a job of the week either, since every job has some exceptions. It would spare a look-up of one variant two rounds.

- The count of sites at the carriers' cap also settles the shared covariates' sets, if it exceeds the sites outside each set by three.
- One total stands for the trait and its residuals where no site's two weights differ by over a half. Its vote keeps a margin of 2.25.
- The coarse total has the first stage's blur. A second draw could be averaged with it.
- Four bits say whether any site lacks a call, so 90% of rows send no count of calls. The others send it with the dosages.
- The sites' weights travel as integers with the first counts. In the plan they would have saved a further 0.09 bytes, but the coordinator would have seen their totals.

A test compares the verdicts with those of the exact terms, on 4,000 variants and traits whose variances span 34 powers of ten.
A second model read the counts of carriers, the coarse total and its vote, and the second aim below, and found no changed verdict and nothing opened of one site. It ran nothing, and did not read the adding of the weights or the margin for the residuals.

## A thinner series, and not one exchange

The plan was to skip the aim where the SE is small. Its prototype saved 3.4 bytes, but a row that then fails has two fine totals, and those rose from 1.0% to 1.3% of rows.

The meter showed that the series' vectors held two bits of news each, in fields of seven. A field costs about five bits beyond its entropy, for its window, its checksum and whole bits.
So the gain is in sending fewer fields, and **after an aim the vectors need not be sent at all**: they enter only by their square, which [can be bounded](../crates/regression/src/batch/series/kept_path.rs).
Negligible fourth and fifth powers went too, which alone saved 1.4 bytes on ten binary traits of `diverse`.

We guessed that the sites' changes since the aim would be the cubic term of Γ, and were wrong twice. Each mistake showed as more rows with two fine totals.

| the series keeps the path | two fine totals on `diverse`, own PCs | on `borealis`, shared PCs | cause |
|---|---|---|---|
| never | 2.14% | 0.97% | |
| if the cubic term is small | 4.63% | 1.09% | Above an SE of 0.16, a second read takes out the first one's rounding. |
| and the SE is below 0.06 | 2.13% | 1.06% | Where PCs explain a tenth of a variant, a small site's weights change along the path. |
| and the shared columns explain little | not run | 0.97% | |

The aim's vectors had to become two bits finer at small SEs. With the old units only 14% of binary rows kept the path, and allowing their rounding a quarter of the tolerance failed more verdicts.

A second model attacked the bound with 1,280 rows of 15,000 people, with and without site intercepts, and with heavy-tailed, rare and site-dependent covariates. The worst error was 9.3e-8. It did not try offsets.

## Two rounds that differ by one site's error

[This bug](bugs/rounds-differ-by-one-sites-error.md) is narrower, and still open.

| attempt | outcome |
|---|---|
| The finer aim above, by itself | It widened the bug. Rows in which a vector's change was one site's rose from 240 to 243 of 30,720, with shared PCs. |
| The same units at every SE | Chosen. The aim had been up to 16 times finer for rare variants, to spare reads, and spared none. Those rows fell to 124, and from 244 to 131 of 10,240 on ten traits of `diverse`, six of them rare. |
| A far row aims again, and the sites vote before any fine total | Chosen. Rows with two fine totals fell from 0.97% to 0.25%, and from 6.1% to 0.6% on those ten traits. It cost 0.06 bytes and a round, and the largest site read 57.8% of rows again where it had read 57.4%. |
| Noise in a site's highest coefficient | Rejected on paper. The next round opens that coefficient again, which gives the noise. |
| Noise in every coefficient, as large as the error at the longest likely step | Rejected on paper. A step is typically a third of that, so the noise would be 240 times the error, and most rare rows would be read once more. Later reads are already most of the work on `diverse`. |
| Exact Newton-Raphson rounds | They have the same fault. [In numpy](../experiments/series-differences/newton.py), two scores and two informations left a term that was one site's in 12% of the test's rows, against 10% for fine series and none for coarse ones. |

In the bug's own test, all 100 rows had two fine series, and none has now. Our first test expected most to have one, and failed: 53 go on to Newton-Raphson straight from an aim.
The counts above leave out rows whose only fine series is followed by such rounds.

What is left is the first aim of a far row, the verdicts that fail unforeseen, and Newton-Raphson. Any two exact values of a pooled likelihood give its higher derivatives, and one site's carriers can have most of those.
Closing that needs every round to be opened in stages, each no finer than the error at its own maximum.

## Newton-Raphson's fields

Nearly every round sent some blocks twice. Its forecasts had left out the last round's own rounding, and the jump where sites leave their non-carriers' series. The loss also had 61 bits, which sent its whole block in words.
Mending these took the ten traits from 42.3 to 39.8 bytes, and two jobs from 51 and 54 rounds to 43 and 50. The first two figures already have the shorter loss.

## What stands in the way

A row with own PCs still has about 17 fields. Their entropy is about 11 bytes in the fit and 4 in the dosages, and most of the rest is the five bits that each field wastes.

A job's bulk takes 15 rounds: eight for the gate, half of them for its exceptions, three for each narrow sum, and the verdict. The rest is the tail, in which each Newton-Raphson step takes a vote on ranges and then its totals.

A look-up of 2,000 variants at 80 ms still takes 7.7 s with a model that has run before, against a target of 3 (`bench/look_up.py`, five runs on a very busy machine).
In one of them the admission took 25 rounds and 2.2 s, and submitting and exporting 1.2 s. The five batches took 11 to 42 rounds, and the slowest 3.8 s, of which 2.3 s were its last few rows.
So the batches alone cannot meet that target, and their tail is the largest part.

| not built | why |
|---|---|
| A site that is out of range sends noise, in place of that vote | It would save about ten tiny rounds, or 0.3 µs a row at the coordinator and 0.9 s of a look-up (estimated). Noise must exceed the totals and yet not overflow, which only coarse units allow, and a mistake would open a sum without one site. |
| The exceptions' gate beside the other rows' series | The exceptions are the rare variants, whose fits are the longest too. The job would end no sooner, and their reads would no longer share a visit. |
| Newton-Raphson beside the later series | It would save about four rounds of the tail, and make the bulk wait for its reads. |
| An aim for quantitative traits with many shared columns | It would save about 2 bytes a row with shared PCs (estimated), for twice the gateway's work on those rows. |
| Forecasting one scan's dosages from another's | It would save about 1.7 bytes (estimated), for one more round. |

## A row's bytes by round

These are one site's uploads in the week with own PCs, at 620,000 people. They come to about 30 bytes, against a target of 25.

| carriers | coarse total | vote | exceptions | dosages | aim | series | verdict | tail | records |
|---|---|---|---|---|---|---|---|---|---|
| 0.6 | 2.3 | 1.0 | 0.5 | 4.3 | 11.8 | 6.5 | 0.4 | 1.7 | 1.5 |

We found no way to 25 without more rounds. The coordinator's link carried 280 Mbit/s at 84,000 rows a second, which projects to 570 at 170,000. With shared PCs it would be full at about 137,000.
