# Two versions of a trait can differ in one person at variants that others lack

**Status.** Fixed.

**Found by.** An outside test of [the rules for people with calls](few-people-with-calls.md).

**How it showed.** A trait was scanned, and then a version in which all women had been measured again and one man corrected. That gave his genotypes at 40 of 40 variants of Y.
The same worked for a batch, also under `strict`. Under `standard` it worked for three people where whole sites lacked the variants. Release 0.3.0 has it too.

**Cause.** Only sets of people, cases and controls were compared among those who have calls. Other values were compared among everyone.

**Fix.** The sites now measure the difference of two versions in each class of variants too, as they do among everyone. It must be nobody's, or that of ten people at three sites, or else the distance check holds the scan.
A pair is left alone where its analysed people differ in only a few, or where a site must consent to the trait anyway, since either would need a second approval for one difference.

Where whole sites lack a variant, the rule for holders now counts versions of a trait beside sets of people, and withholds the same rows in every repeat.

Covariates and combinations are not compared in this way, nor is a trait with a multiple of another. That would take a regression in each class, and has not been tried.

An outside test then got one site's own sum on Y, since any difference counts another site, however tiny. The share check would find that, but we did not try it in each class.
A class that one large site dominates would then hold sound scans, although only its rows need withholding. `last_digits_elsewhere_do_not_hide_one_sites_called_people` is expected to fail.

**Cost.** No further scan was held in these runs. The workload is the example of `crates/disclosure`, with `batches` and seed 1. Its last job took as many rounds as before.

| scans | people | held before and after |
|---|---|---|
| the workload's weeks, 150 in all | 30,000 and 200,000 | 3 and 1 |
| the same under `strict` | 200,000 | 31 |
| its studies, 450 in all | 30,000 and 200,000 | 22 and 12 |
| the same with `awkward` | 30,000 | 71 |
| 92 scans of the program, with ranks, logarithms, adjusted traits, strata and Cox models | 3,400 and 25,500 | 22 and 3 |

The last had Y, two batches and twenty sets of holders, and withheld no further row. If some site lacks a variant, an admission takes up to two more rounds.

**Test.** `called_values.rs` in `crates/disclosure`, `test_two_traits_do_not_differ_in_three_of_the_people_who_have_calls` and `test_only_the_rows_of_holders_whose_values_differ_in_a_few_people_are_withheld`.
The second test's batch used to lack a single variant, which [forms no class](few-people-with-calls.md). That case is now `test_a_batch_that_lacks_a_single_variant_is_found`.
It is expected to fail, and so is `test_no_multiple_or_covariate_differs_from_a_trait_in_one_called_person`.

**Later.** [The subtraction check](../subtraction.md) regresses each column in each class, and weighs a trait's remainder unless one site has nearly all the people with calls.
The tests of a multiple, a covariate and the last digits now pass.

Scans that are made for the purpose can still [hide the difference from that check](copies-hide-the-nearest-column.md).
