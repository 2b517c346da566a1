# Which sets of people does a scan open totals over, and where is each judged?

## The problem

Outside tests found nine leaks under the default policy that had one cause: each check chose its own people. The outlier check looked at everybody analysed, the check of cases only at pairs, and the pair check at raw values.
So nothing counted [a trait's cases](bugs/rows-of-few-cases.md), sought [an outlier among the people with calls](bugs/outlier-among-called.md) or compared [a covariate's levels](bugs/level-differs-in-one-person.md).
Nothing asked [how few calls a fill rests on](bugs/case-freq-shows-few-called.md), and [three tests ignored the privacy groups](bugs/parts-ignore-privacy-groups.md).

## The list

[`people_sets.rs`](../crates/disclosure/src/checks/people_sets.rs) turns a scan's columns into sets. The admission, the comparison of levels and the batches all take their sets from it. The sites must number the sets alike, and we considered these ways.

| way | why not |
|---|---|
| the sites tell each other their values | A column of zeros and one mistyped value would publish that value. A batch would also need the list in the plan |
| each site's commonest value | The sites disagree on a balanced column such as sex, and a site with one person in a difference always has none to spare |
| above and below the pooled mean | A filter on a continuous covariate, such as an age just above the mean, would be held |
| **everybody who lacks 0, who lacks 1 and who lacks 2, and the reference level** | Chosen. It needs no round. A site that has two other values takes them for 0 and 1 |

That leaves [a covariate of three values or more whose common value is another](bugs/level-differs-in-one-person.md#known-issue-one-persons-data-rank-85).

## The people who have calls

The first design repeated the checks in the admission, for each class of variants and each set of holders. We dropped it before building it. The plan would have had to list the withheld variants, at up to a bit for each of the list's. Classes are found only for new columns, and beyond 64 only some are tested. And 14 sites can have 16,000 sets of holders.

Instead each site tallies the scan's columns once for each of its own patterns of missing calls, and [the batch](../crates/regression/src/batch/called_people.rs) adds the tallies that apply to each variant. That covers every combination of patterns and holders, gives a repeat the same rows, and stores nothing.
A sum of sites that each pass alone passes too. So one flag for the whole batch, in a round that it already had, usually settles it.

The batch does not know what an approver has accepted. It therefore runs each test among everybody as well, and takes a failure there for approved, since the scan would otherwise not be running.
For that the sums of squares must include each site's largest. Leaving it out would hide an outlier's size better, but three outliers of 24% each would then seem approved.

Calls that are missing outside any pattern are taken to be spread evenly. An exact count of the cases with calls would need a further pass over the genotypes in every binary scan.

## Levels

A level's total can be isolated only if the scan is also run without the covariate. We considered exempting covariates that no scan has left out, which would spare `sex`. But the last of the four scans may be one without the covariate, which has no column to hold, and two fits need no such scan. So every covariate with levels is compared.

An approval of a level gives its column no standing in the history. A registered covariate is one column for all scans, so that standing would have covered its levels in any people.

## What went wrong

- The first test of outliers in each privacy group included conditioning variants. A variant whose rows the rules withhold was then held, and not refused. The rules for rows judge those alone now.
- A repeat at first skipped the comparison of levels, and so would have published the rows that the first scan had withheld. It now compares itself with the scans before the first.
- We expected the list to make older checks needless. It replaced only the rule for fills and the count of each sex. The checks of cases and of subtraction also ask for three sites, and look at combinations, which the list does not.

## Cost

`bench/paper` with the new seed 4127, once with each program. It has 78 scans of 4,400 variants at ten sites in one privacy group, and 71 of them run.

| | before | after |
|---|---|---|
| scans held, in the plan's order and in reverse | 23 and 35 | 23 and 35 |
| rounds of approval | 1 | 1 |
| rows withheld, in the plan's order | 110,643 (35.4%) | 112,815 (36.1%) |
| rows withheld, in reverse | 112,332 (36.0%) | 114,504 (36.7%) |
| of the rows with 40 carriers: MAF below 1% | 24.32% | 25.91% |
| MAF from 1% to 5% | 10.27% | 10.61% |
| MAF from 5% | 0.64% | 0.69% |
| worst error of `BETA` or `SE` | 6.9e-8 | 5.4e-8 |

No row was withheld as `few_people`. The further rows are `earlier_scan`, from the levels among the sites that hold a variant, and nearly all are in one scan. Height lost 87% of its rare rows, 26% of the next band and 3% of the common ones, where it had lost 21%, none and none.
The time of an admission with a long history was not measured. It compares each new use of a covariate with levels with every earlier one, and sends a few bits for each.
