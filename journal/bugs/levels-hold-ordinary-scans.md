# The comparison of levels holds ordinary scans

**Status.** Open.

**Found by.** A test of the privacy guards by somebody who did not write them, and `bench/paper` on fresh seeds.

**How it showed.** Traits with 35 missing values were held when they were adjusted for sex and smoking. The benchmark held these numbers of scans.

| seed | 0.5.0 (e7129cda) | 28863a67 |
|---|---|---|
| 2711 | 25 | 32 |
| 2712 | 22 | 22 |
| 2713 | 22 | 32 |

The one seed on which [the sets of people](../sets-of-people.md#cost) were first measured had shown no further hold.

**Likely cause.** This is from reading, and the benchmark's further holds have not been traced. [`levels.rs`](../../crates/disclosure/src/checks/levels.rs) compares each level of a shared covariate with that of every earlier scan that had the covariate, whatever its trait, and holds a difference of one to nine people.
Two sets of people used to need a difference of ten. They now need ten in each level, so a level of 15% needs about 70 people on average. Each further scan in the history is another chance to fail.

**What a fix needs.** Two rows of different traits, both adjusted for a covariate, may not isolate its level at all. A narrower rule must show that, and still stop [the four scans that did](level-differs-in-one-person.md). None has been tried.

## Known issue: Smaller broken promises, rank 3

**A sound scan is held if it differs from an earlier one in a few dozen people, and one to nine of those are in one level of a shared covariate.** A trait with 35 missing values that is adjusted for smoking is an example.

**Meanwhile.** Submit the scans as one [study](../../docs/studies.md), and approve its holds together.

**Shown by.** `test_a_trait_with_35_missing_values_can_be_adjusted_for_smoking`
