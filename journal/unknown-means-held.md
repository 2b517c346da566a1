# What the checks cannot compare is held

Several leaks had one cause: where a site could not compare a new column with an earlier one, the pair passed. Each site now keeps the values of all columns, and a comparison that still cannot be made holds the scan.

## Scans held

The `workload` example of `crates/disclosure` ran under `standard`, with 14 sites and the seeds 1 to 5. A week is 30 scans in one job. For a study, we raised that to 90. Each cell adds the five seeds.

| people | scans | before | with stored values, and [consents kept to their holds](bugs/hold-misses-few-people.md) | and with [versions compared by value](bugs/few-people-in-other-differences.md) |
|---|---|---|---|---|
| 30,000 | a week, 150 in all | 1 | 1 | 1 |
| | a study, 450 in all | 10 | 10 | 12 |
| | the same with `awkward` | 46 | 46 | 48 |
| 620,000 | a week | 0 | 0 | 0 |
| | a study | 8 | 8 | 8 |
| | the same with `awkward` | 18 | 18 | 18 |

After a withdrawal and a rebuild, no repeat of a week's scans was held, with any of the three. Comparing versions added two to four rounds to a job.
At 620,000 people, the largest site took 2.2 to 3.2 s for a week's scans before, and 2.4 to 4.5 s after. Those are six jobs each, on one thread of a busy machine.

The workload has no lost disk, change of members, chromosome Y, conditioning, Cox model, site covariate or optional analysis, so it says nothing about these rules:

| rule | what it holds |
|---|---|
| [a lost set](bugs/lost-set-counts-as-far.md) | new sets that are near earlier ones, until a rebuild |
| [sites that have left](bugs/sites-that-leave-together.md) | the first repeat of each earlier trait |
| [Y](bugs/one-mans-y-chromosome.md) | a scan of Y that differs in a few men, or in those of one or two sites |
| [options](bugs/options-in-overlapping-strata.md) | every second use on a trait in other, overlapping people |
| [conditioning](bugs/conditioning-in-two-strata.md) | a lead of which one to nine carriers differ from its last use |
| [risk sets](bugs/case-alone-at-risk.md) | at most 2 of 100 simulated Cox scans |

## Combinations and controls

The same runs were repeated for two later rules. The example's option `study` submits 90 scans at once.

| people | scans | before | with [each column regressed on earlier ones](bugs/few-people-in-other-differences.md) | and with [controls](bugs/one-controls-genome.md) and [small changes](bugs/ranks-hide-few-corrections.md) |
|---|---|---|---|---|
| 30,000 | a week, 150 in all | 1 | 1 | 1 |
| | a study, 450 in all | 12 | 13 | 13 |
| | the same with `awkward` | 48 | 49 | 49 |
| 620,000 | a week | 0 | not run | 0 |
| | a study | 8 | not run | 8 |
| | the same with `awkward` | 18 | not run | 18 |

Judging all sites on one scale, which came later, changed no count at 30,000 people.
A week's job now takes 20 or more rounds. At 620,000 people, the largest site took 10 to 18 s for it, against 5 to 12 s before, on one thread of an overloaded machine.
A study took 27 to 49 s against 14 to 24 s. A test that admits twelve scans with 498 covariates each took 72 s against 17 s.

## People with calls, and rescaled traits

The option `batches` adds Y, and variants that a third of each site lacks. All scans test them.

| people | scans, with `batches` | before | with [controls compared among the people who have calls](bugs/few-people-with-calls.md) | and with [traits of other people, and tiny differences](bugs/few-people-in-other-differences.md) |
|---|---|---|---|---|
| 30,000 | a week, 150 in all | 2 | 2 | 2 |
| | a study, 450 in all | 16 | 17 | 17 |
| | the same with `awkward` | 62 | 64 | 64 |
| 200,000 | a week | 0 | 0 | 0 |
| | a study | 8 | 8 | 8 |
| | the same with `awkward` | 36 | 37 | 37 |

Traits of other people added one or two rounds to a week's 29 to 39.

## Rules that we did not build

- **Holding logistic scans with site intercepts and no continuous covariate,** because [their total weight shows each site's cases](bugs/total-weight-shows-cases.md). That is the plainest scan that a charter allows, and every such trait would need an approval.
- **Refusing a polygenic repeat until ten people's genotypes have changed.** It is [held instead](bugs/polygenic-repeat-after-correction.md). A site keeps only a digest of its earlier genotypes, so it cannot count them. A refusal would also leave the scan no way to run.
