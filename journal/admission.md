# Admission

## The problem

Two ordinary scans can differ by one person, and their difference is that person's genome. The prototype had three rules:
counts of who differs; share and leverage for each pair of scans; and near-exact isolation over the whole history. All were
computed from exact, securely summed Gram matrices. It refused 1 of 60 ordinary scans at 620,000 people and about 10% at
20,000 (prototype figures). It left open how to keep those matrices from leaking, and how to do it for 1,500 scans.

## Exact Gram matrices leak, even in stages

Opening counts first is not enough. If scan A has one person that B lacks, and B has 500 that A lacks, rule 1 passes, and two
blocks of the pair's Gram matrix differ by that one record. Two dry runs are never held against each other at all: in
`crates/disclosure/tests/admission/leaks.rs` their exact matrices give a person's height to better than 1e-6.

| option | verdict |
|---|---|
| judge locally, and open nothing | a share depends on the other sites; local leverage alone refuses whenever a small site has few people in the difference (reasoned) |
| leave small cells out of the sum | a cell of 200 with one case still gives that case's covariates (reasoned) |
| add noise of a fixed size | it fills the empty directions, which are just what the rules look for (reasoned) |
| **stretch each site's matrix by `L (I + E) L'`, with `E` about 10%** | chosen: the same attack misses by over ten standard deviations of height |

Empty directions stay empty, and each site takes its own noise out again, so only the others' part is soft. The noise is seeded by the
site's key and the data: a repeat cannot average it away, and an admission that is run again reaches the same verdict. For the same
reason a dry run stops before the null fit, whose sums are exact.

## A Gram matrix cannot see a small edit

Changing one height by 0.001 leaves about 1e-12 of the column unexplained among 8,800 people, and less in a real cohort. That is
within the matrix's rounding, yet an edit of 1e-4 gives every genotype from the published rows (`tests/disclosure`). With such columns
simply dropped as collinear, the 0.001 edit was admitted. Now what is left of a faint column is magnified a million times and measured again
from the people. Edits of 1e-6 are refused, under the same name or another, and the same column in other units passes.

## The whole history, without its Gram matrix

A matrix of 3,000 columns would have to be kept in step across site sets, and its exact counts would leak. Greedy search for related scans
cannot tell a stratum from the same stratum of another trait (reasoned, not built). But a combination that isolates somebody cancels *exactly*
at every other site. So each site solves for the new columns among its own sketches of the old ones (4,608 buckets) and names the scans involved, and
only those are examined together. With this step removed, three tests fail: strata, subtypes, and traits whose lacking sites leave one over.

The prototype's thresholds miss men + women - everyone when ten people are neither, as each has a leverage of 0.1. So rule 1 is also applied to
a whole and its parts. It is not applied to relations with two terms on each side: two traits with and without a covariate leave few people in any small cohort.

## With and without site intercepts

The two models differ by the sites' means, so each such pair gives one equation in the sites' allele counts. Eight traits gave all nine
sites' counts to 0.01, from published rows and the sites' means. Rule 2 would see this, but then one scan that forgot the option would bar
it for ever. So pairs are compared as if both had site intercepts, and the charter gained `require_site_intercepts`. `local up` leaves it off.

## Refusals and time: the first measurements

`examples/admission.rs`: 14 sites from 33% to 0.7% of the people, 12 covariates, site intercepts, default thresholds. Scans are 60% new traits, 10% repeats,
15% changed covariates and 15% one sex. A quarter of the traits are complete, the rest miss 0.5-30%, and one in seven is lacked by one to four sites.
Times leave out the network. **The machine was overloaded throughout (load 20-300 on 32 cores)**, so wall times are high.

| people | earlier scans | refused | median wall | median CPU, all sites | most sent by a site |
|---|---|---|---|---|---|
| 620,000 | none (5 weeks of 30) | 1 of 150 | 0.3-0.5 s | 0.6-1.0 s | 8.6 MB in 25 rounds |
| 620,000 | 1,500 | 1 of 60 | 15 s (worst 106) | 45 s (worst 118) | 77 MB in 42 rounds |
| 620,000 | 1,500, another seed | **9 of 30** (see below) | 15 s (worst 35) | 47 s (worst 125) | 69 MB in 42 rounds |
| 20,000 | none (3 runs of 60) | 16 of 180 | 0.1-0.8 s | 0.3-0.9 s | 19 MB |

The 1,500 faced rule 1 alone, which refused 26 and 25 (1.7%); judging them all would take hours. Every refusal in the table but seven was by rule 1: at 620,000 people a complete
trait that one site lacks, and at 20,000 mostly a column that is missing for too few people. The very first scan costs 0.3-0.5 s of CPU, and the cheapest (a repeat) 0.1 s,
or 0.6 s after 1,500. The first admission after a restart sketches the history again: 118 s of CPU, and 40 s of wall time. The largest site's archive was then 0.5 GB, and
all 14 sites together held 6.3 GB of memory.

Those seven were complete traits, all refused for their share beside one earlier scan: a trait that one site lacks and that is 0.6% missing elsewhere. Tried alone, that scan
*passed* against everyone. A complete trait makes the same pair with more columns and fresh noise, and so tips over the limit. One borderline scan could thus bar a quarter of all
later work. Now a scan is held to the square of `max_site_share` against everyone, and that one is refused. Five new first weeks then refused 0 of 150. We guessed that 5% after 1,500 scans would then hold.

**It does not.** Three new seeds (101 to 103) refused 14, 10 and 3 of 40, and rule 1 had refused 86, 74 and 19 of their 1,500. In the first two, 21 of the 24 refusals
were against a single early scan. We blamed the benchmark, whose history faced only rule 1, and made each earlier scan that some sites lack face every rule alone as well.
That kept none out, and those two seeds refused 9 and 6 of 30. So the margin does not stop one scan from barring a quarter of all later work. The next section has the
cause. Admission took a median of 12 to 15 s, and 41 to 47 s of CPU over all sites.

A wrong turn: my first long run recorded the 1,500 with every rule off, and then 6 of 20 were refused. Four were because of one earlier scan that rule 1 would have stopped.
One bad scan in the history bars every complete trait, so turning the rules on later does not give a clean start.

Pairs are summed by cell (both scans, or just one), over 15 sources instead of 28 columns. Masking dense cells instead of gathering them did little: median CPU went from
2.17, 2.28 and 2.17 s to 1.94, 2.02 and 2.31 s, after 40 scans. The loop waits on memory. Admission then used one thread at each site.

## The scan that barred a quarter of the work

Listing the scans of `trait40` and `trait52` was enough. Each trait is complete, and one site lacks it, so rule 1 refused it. But the analyst later asked for it **in one sex**,
and that differs from everyone at every site. Any complete trait with sex as a covariate sums over all men, and the difference is that site's men. So the later refusals were
right, and noise had nothing to do with them. `tests/disclosure` now recovers a site's part of a stratum in this way. The scan to refuse was the early one.

Two things let it in. The benchmark was unfaithful: its history faced only rule 1 and an empty history, and the real rule 2 would have held this scan against the complete traits
before it. But the rules had the hole too, whenever the odd scan came first. "Everyone" is the wrong yardstick for a scan with a stratum, with a covariate that has gaps, or after a
withdrawal, where the 400 companions make any trait that a small site lacks look well spread.

| option | verdict |
|---|---|
| only mend the benchmark | the first comer still wins, and there is no way to take a scan back |
| refuse any trait that one or two sites lack | about 8% of this workload, and most of it is harmless (reasoned) |
| run such a scan on the groups that have the trait | it is not the scan that was asked for. The refusal already gives the `--sites` |
| hold every scan against the people who would be analysed if nobody lacked the outcome | in a small cohort, refuses any trait with under 100 gaps, though nothing has been run that could show them (reasoned) |
| **do that only when some site lacks the trait** | chosen: one more round of counts, and nothing is relaxed |

In 60 first weeks, 9 of the 37 refusals were by this rule. Some of those would have been refused by rule 2 anyway. It cannot see a stratum that is made by blanking the trait, nor a
covariate that a site lacks. Either can still bar complete traits if it comes before the first of them.

Looking for other ways in found one more. With `--x-males`, the males were admitted and recorded *before* their scan was judged. So a refused scan left its males in the history,
and they barred every complete trait with sex as a covariate. The scan now has a dry run first. `tests/e2e/test_models.py` fails without it.

## Making a faithful benchmark affordable

Judging 1,700 scans in full is over a million pairs, at about 30 ms each. The profile was half memory: each pair read all 14 columns again, 70 MB.

- The cell of people in both scans is the new scan's own sums less the cell that only it has. Just the earlier outcome is multiplied through. A small cell is still summed directly.
- Eight pairs go through the people together, 4,096 at a time, so the covariates stay in cache.
- A pair's leverage is bounded from each cell's mix and longest row, so most pairs are not read from the archive twice.
- Lists of over 48 cases are spread over threads. Shorter ones start none.

After these, products of 28 x 28 matrices were the largest item, at 12%, since all 14 sites do them. They now run in vector registers, in the same order and unfused, so the bits
are unchanged. The first try gained nothing: passed as a closure, the loop seems not to have been inlined into the vector code. Screening pairs on a sample of the people was not built. It gives
a lower bound on the others' weight but no useful upper bound on a site's own.

Old and new alternately, on an idle machine of 8 cores (AMD EPYC), for three seeds. Medians, with CPU summed over the 14 sites and including the benchmark's making of columns:

| earlier scans | old wall | new wall | old CPU | new CPU |
|---|---|---|---|---|
| none (the very first scan) | 0.14, 0.11, 0.13 s | 0.11, 0.11, 0.11 s | 0.42, 0.37, 0.39 s | 0.34, 0.36, 0.36 s |
| 0 to 29 | 0.20, 0.25, 0.19 s | 0.11, 0.13, 0.12 s | 0.61, 0.78, 0.66 s | 0.37, 0.44, 0.39 s |
| 100 to 119 | 1.01, 1.31, 0.96 s | 0.25, 0.22, 0.17 s | 3.8, 4.7, 3.7 s | 1.3, 1.4, 1.1 s |
| 1,500 (seed 102, once each) | 15 s | 1.6 s | 51 s | 10 s |

The very first scan gained almost nothing. Other machines of that kind took up to 18 s of CPU after 1,500 scans. The worst admissions, at 57 s of CPU, were not profiled.

## Refusals, with every scan judged in full

The workload is unchanged. Seeds 101 to 103 were used in development, and the rest were first run afterwards.

| seed | first week | first 1,500 | after 1,500 |
|---|---|---|---|
| 101 | 0 of 30 | 59 | 3 of 100 |
| 102 | 0 | 43 | 2 of 100 |
| 103 | 0 | 19 | **8 of 100** |
| 201 | 0 | 25 | 4 of 200 |
| 202 | 0 | 47 | 4 of 200 |
| 203 | 0 | 28 | 2 of 200 |
| 204 | 0 | 52 | 7 of 200 |
| 205 | 0 | 42 | 7 of 200 |
| 206 | 1 | 21 | 3 of 200 |
| 207, after the later changes for lost groups | 0 | 22 | 5 of 200 |

Of the 242 refusals on seeds 201 to 206:

| the trait | rule | refusals |
|---|---|---|
| complete, but one or two sites lack it | 1 | 206 |
| complete, three or four sites lack it, and an earlier such trait differs at one or two | 1 | 31 |
| complete, four sites lack it, in one sex beside another trait | share | 2 |
| one site lacks it, and under 1% of people elsewhere | share, with the margin | 3 |

No trait that every site has was refused there. Seven of seed 103's eight were of the first kind, which the rules exist to refuse. The eighth was one sex of a rare trait, refused for its share
beside the same trait in both sexes. The first kind is 2% of this workload, and comes in runs because analysts return to a trait: of 60 more first weeks (seeds 401 to 460), 40 had no refusal, 13 had one, and seven had from two to six. So the rate
is under 5%, but no short run is sure to be. After 1,500 scans, 2.3% to 4.6% of the variants that some sites lack were withheld.

At 20,000 people the same six seeds refused 30 of their first 360 scans. Seed 201 went on to refuse 123 of 1,500 and then 21 of 200, and withheld 19% of those variants. Most of those are by rule 1:
0.5% missing is 100 people, and a small site often has no case of a rare trait.
