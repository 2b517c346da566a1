# What admission costs

The target is 2,500 traits of 620,000 people in ten CPU minutes at the largest site. `bench/admission.py` measures it, with a site of 207,000.

**The first attempt missed it.** These are single runs on a machine with a load of 100 to 450, and the first column is of an incremental build.

| traits decided | CPU seconds before | after |
|---|---|---|
| 250 | about 170 | 78 |
| 1,000 | not run | 260 |
| 1,967 | not run | 621 |
| 2,500 | not run | 875 |

| share before | work | change |
|---|---|---|
| 19% | parsing the table, a few columns to a pass | It reads 23 columns ahead |
| 18% | the profiles of the same covariates, for each scan | A job makes each once |
| 15% | comparing two versions of a trait in full | Only a set's members are looked at. Two measurements are unrelated if a quarter of an evenly spaced sample differs widely |
| 10% | seeking separation by a site's own columns | A sample of 2,000 cases and 2,000 controls that has a maximum and the full rank proves that there is none |
| 15% | the spreads and leverages of registered covariates | They are summed in lanes, and kept for the job |

A first version of the third sampled the first 512 people, and ignored the largest difference. It could have changed a verdict, since people are often sorted by batch and small differences do not count beside a large one.

**What is left.** A trait costs 0.21 s at first and about 0.5 s at the end, since it is compared with every earlier one. Of the first figure, parsing takes a quarter, the report on the columns a fifth, and separation a fifth.

## A second attempt

**It is still missed, by 6%.** This is one run, under a load average of about 250 on 32 cores.

| traits decided | 250 | 1,000 | 1,967 | 2,500 |
|---|---|---|---|---|
| before, from above | 78 | 260 | 621 | 875 |
| with [cheaper null fits](starting-a-week.md#fewer-passes-over-the-people) | 58 | 222 | not run | not run |
| with the changes below too | 57 | 189 | 445 | 638 |

On a quiet machine the first 250 took 60 to 63 s at `79573d56`, and 41 to 43 s now, in three runs each. So the whole would probably meet the target there, but we did not run it.

The changes were not timed one by one, and none is meant to alter a verdict.

- The sample that shows whether one trait follows another is summed as it is read, and the sketches' votes have no branches.
- A remainder's largest terms are selected instead of sorted, and a column's digest reuses the order of its people.
- The search for separation tries its sample first, and a wide table's columns are read ahead once for all threads.

After 2,000 traits the profile has 12% in that sample, for pairs of a rare and a quantitative trait, and 8% in the largest difference of two quantitative ones. Both grow with the square of the traits.

**The widest model.** Its 498 nearly collinear covariates make the checks refit without single people, and each refit read and hashed every column's file. A job now keeps 8 MB of them. The test with twelve such scans took 185 s before and 168 s after, under a higher load, so the gain is not established.
It has its usual limit again. The refits themselves remain.

## An attack on the shortcuts

Somebody else read all five. The caches are keyed by all that their values depend on, and the sample for separation is a proof whoever is in it.

**The sample of two measurements can change that rule's verdict, but not the scan's.** A trait was edited at a third of the sampled places, so that it differed from an earlier one in 5 to 8% of each site's people, with 91% or more of the difference at one site.
On real programs the rule for versions then took the two for unrelated, whereas it held the same edits one place further on. The subtraction check held both, under either policy, since it reads every value. A test keeps that.
