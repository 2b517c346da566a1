# Sites and batches without cases

## The problem

With site intercepts, a site without cases has no weight in a logistic fit, and release 0.4.0 left its people out of `N`. A register's endpoints are complete, so each rare one differed from its neighbours by a small site or two.
Each was rightly held, since the two `ALT_FREQ` gave those sites' allele counts. In a prototype of the checks alone, counting those people took the holds of 90 endpoints from 36 to 5.

## Who counts

The people whom a site's *own* columns separate now count in `N`: a whole site, a level of a site covariate, and a Cox model's site without events. Two neighbouring kinds stay left out.

| people | why they stay out |
|---|---|
| those whom shared covariates separate | Without site intercepts their fill would need a pooled mean of the others, which is the total that must stay closed. Whom a site's own columns separate *afterwards* depends on the direction that the search found, so those stay out too, or no oracle could say what `N` is |
| those at risk at no event, at a site with events | They are single people at every site, so they make no site differ alone |

A missing dosage takes the mean of its site's people *with weight*, so `BETA` and `SE` are those of before. Filling with everybody's mean would have changed the fills of conditioning variants and their exact codings too, for no gain.

## What may be opened

Adding the weightless people's counts to the published total is not enough. The fit opened the total over the people with weight, and the two differ by one site's own count, in a single scan.

- The calls and the dosages are pooled over `N` only. With site intercepts the pooled mean only centres the column and bounds its length, and both hold for any superset of the people.
- The fit needs a number of calls for its rounding allowances. It assumes that all of `N`'s missing dosages are its own, up to half of its people, where those allowances are largest.
- `--info`, `--coding` and `--case-freq` add the weightless people's sums too.
- The projection that finds collinear variants opens an unweighted sum of squares, which for hard calls without homozygotes gives the allele count exactly. Every Cox row and every `--firth all` row takes it.

| for the projection | verdict |
|---|---|
| add the weightless people's squares | A proxy of a conditioning variant would no longer be found collinear |
| give each site a secret factor | Thousands of rare variants with whole counts would give the factors, and then every site's counts |
| project under the null weights | It is the right regression, but needs new kernels and new error bounds |
| **each site regresses the variant on all columns by itself, and votes** | Chosen. A site's own fit leaves no more than the pooled one, so one vote proves that the variant is not collinear. Only a variant that nearly every site's covariates explain is still projected |

## The checks

Such a scan has two sets of people. The prototype checked only those in `N`, and ten weightless people then hid the one control by whom two fits differed. So all of the earlier columns stay as they were, and `N` is one more.
A scan without such people has exactly the columns of before, and takes no further round.

The rule that two columns differ at three sites is waived only for a column that enters nothing but weighted sums, and only between different traits. Working through the other rules found three that had leaned on the waived one.

- The rule for controls skipped two scans whose people differ at one or two sites, as already judged. It now runs twice, with and without the weightless people.
- The subtraction check excused a remainder at such sites, so a sum of five diseases without one site would have given that site's scores. It no longer does.
- Unrelated scans were compared by the alleles of the people with weight, which would have held every endpoint that lacks one batch. They are now compared by those in `N`.

The same trait with and without a batch is [still held](bugs/separation-holds-scan.md), since its scores cancel at the other sites. `strict` waives nothing.

`Plan` keeps its format, which no release has yet stored. That of `HistoryUpdate` is raised, since 0.4.0 admitted scans without their second set.

## What an attack found

A second model attacked the first version on the real programs.

| attack | outcome |
|---|---|
| With `--case-freq`, the score less the cases' alleles is the sites' counts times their case rates. One scan gave a caseless site's count within 16 of 700, and exactly where the other sites had equal rates | Fixed. If one or two sites have people without weight, they must consent to `--case-freq`, and to a scan of the trait's cases or controls, in either order. Scans of *most* of the cases [passed](bugs/cases-show-site-without-cases.md), until [the rule below](#how-well-sets-give-the-cases) |
| One weightless control, in a stratum. The two sets of one scan were not compared, and the plan opens a conditioning variant's total over those with weight | Fixed. Our belief that such a total is never known was wrong, so every set is now compared with every other for its people. Only the rule for sites is waived |
| With several groups, a group's only carrier has no weight (by reading) | Fixed. Each group's carrying sites are counted again among everybody in `N` |

`BETA` and `SE` of a model without covariates give a table of hard calls by status, so a site's count still follows where the other sites' case rates are equal. That is in the definition of `N`, and the threat model says so.

## How well sets give the cases

The first fix asked whether a set *equals* the cases or the controls. Two strata of the cases, or 99% of them, passed.

| option | verdict |
|---|---|
| Take the cases' alleles as known, and hold a scan whose caseless site would have had many cases | It needs no history. But it would hold every consortium that has a cohort of controls, although nobody has asked for the cases. Ruled out on paper |
| Hold a set that has no control | A filter that keeps a few controls passes it. Ruled out on paper |
| Let the subtraction check's proposals decide | A site proposes a combination for a set only if under ten people are left, and 99% of the cases leave more. Ruled out by reading |
| **Regress the trait on all sets, and add up what is left** | Chosen. It covers strata, differences of sets, the controls, and either order |

The site's count has over 90% of the difference only if the sets leave under a ninth of its people times the squared case rate. A quarter of the trait's variation is above that unless the site has most of everybody.
A set needs the consent when it takes what is left below 1/4, 1/16 or 1/64. So sets that are unrelated to the trait stay free afterwards, and a consent to most of the cases does not cover the last of them.

Three things had to follow, and each has a test.

- A held set would have let its like in the same job pass, since that adds nothing. The later one now waits for it.
- An approval for one variant would have done the same for all variants. So once a trait is explained, the regression is repeated for each choice of sets that have tested one of the new scan's variants.
  The first version repeated it only with the sets that had *all* of them. A second reader then passed two halves of the cases, on ranges that were one variant apart. The history keeps only 64 ranges of a scan that was not approved, so its shorter ones are still missed after such a consent.
- A consent was recognised by the site's own values, [which are zeros there](bugs/cases-show-site-without-cases.md).

It takes one round in a job that knows a trait with people without weight, a second if that is so at one or two sites, and up to five more once a limit is passed. Only the Gram matrix of the sets and their products with those traits are computed, by counting bits.
It does not look among the people with calls, so on Y a set of the male cases passes if the men have under three quarters of the cases.

`bench/paper` at seed 77 held 25 of 78 scans with and without this rule, and in reverse order 39 against 38. We did not trace that one. The human steps and the withheld rows were the same. Its CPU time was not measured.

## The oracle, read against the definition

Somebody who wrote neither compared the tests' oracle with the definition. It counts such people in `N`, `N_CASES`, `N_CALLED`, `ALT_FREQ` and `SITES`, and not as carriers, and it finds them by its own linear program.
The definition leaves two things open, and the oracle follows the manual in both: a batch without cases fills no missing dosage, and a site that has no case only after a shared covariate has separated its cases leaves `N`.
The oracle does not model the groups' rule for carriers without weight, which has a test of its own.

## What it costs

A site that has weightless people decodes each published variant once more. Other sites do no further work, unless the row is projected.
