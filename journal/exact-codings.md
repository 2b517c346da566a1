# Exact codings for floats, halved dosages and faint ones

## The problem

Rows with a huge `SE` [had no estimate](bugs/cautious-no-convergence.md) unless every site stored the dosages as codes, nobody's were halved, and the fit was least squares or a conditioned one of Firth's.
A smaller margin had already given wrong rows. So we did not touch the rule in `batch/rounding.rs`, and gave more variants the coding that removes the rounding.

## The bound

With an exact coding, a person's value is the sum of two floats. It differs from the true dosage or fill, less a constant that an intercept absorbs, by under 2^-71. The fill's sum has 72 bits after the point at each site, and every other step keeps twice the digits of float64.
The rule drops its terms for the rounded mean only if the variant and every conditioning variant have such a coding at every site, and if the design does not nearly copy what is left. All its other allowances stay, and their total must be under 9.5e-7.
Those are tested estimates, and not proved.

## What was chosen

- **Floats.** A worker looks for a denominator under which every dosage is the correctly rounded fraction, or 2 less such a float. It tries nine and twelve decimals, five depths of BGEN and PLINK, and float32. The test is equality, so the fraction is as good a reading of the file as the float is.
  Only the rows that leave the shared pass pay for that read, and no store changes.
- **Halved dosages.** They lie on a grid of half codes, and a missing one has half the fill. The kernels need no list of the males for that.
- **A conditioning variant with site intercepts** is centred, so its codes are recognised within 1e-15, and only under denominators up to a billion. A dosage that is within 1e-15 of such a fraction, and is not that fraction, would be moved to it.
  If it is also halved, its least dosage follows from the one shift that makes the fill the mean again. Before we added that, a lead without any dosage of zero lost 40 of 72 rows.
- **Firth's fits.** A variant is faint if the design leaves it less than half a carrier's sum of squares. It then goes through the projection and gets the coding, before any fine total of its score is opened.

## Not chosen

- **Taking a float for the dosage itself.** It needs no search, but the pooled fit of the file's decimals can then differ by more than 1e-6.
- **Recognising each dosage by itself.** A variant and its lead could then read one float as two fractions.
- **Fitting again only the rows that the rule rejects.** The two totals would differ by a known multiple of the residuals of the people without a dosage, who may all be at one site.

## Measured

All references are fits in extended precision. Publishing alone rounds by up to 5e-8.

| run | rows | worst error | without an estimate |
|---|---|---|---|
| 16 random cohorts like those of `tests/e2e/test_exact_codings.py`, with eight denominators and traits in units up to 30,000, before the least dosage was found | 2,304 | 5.8e-8 | 82 with halving and no zero, and 3 with an `SE` over 7e7 |
| ten such cohorts with halving, afterwards | 1,440 | 1.0e-7 | 62, all with twelve decimals and site intercepts |
| the first cohort of `bench/rounding.py --seed 5 --share 0.3` | 2,220 | 9.9e-8 | 30, which we did not examine |

The test of Firth's fits takes about 40 s on a busy machine, since a fit with an `SE` over 100 follows its climb for many rounds. It exchanged 85,000 packets, and 88,000 with the last release.
Once, while the disk was saturated, it ran past the tests' limit of 300 s. Its gateways were still saving rounds at that moment.
