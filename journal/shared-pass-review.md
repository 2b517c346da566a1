# A review of the shared pass

This describes release 0.2.0. The first visit has since been [removed, because it leaked](bugs/shared-pass-shows-more.md). Commit `91c75f3` has its
code, and its derivation in `docs/shared-pass.md` and `docs/byte-kernel.md`.

Scan groups gave the coordinator a new choice, namely which scans and variants share a job. Packed words gave up the rule that
the tag notices every overflow, because it does not see a carry inside a word. A reviewer who had not written the code read
`regression/src/group`, the profile rounds' layout and the gateway's batch job, as a lying coordinator and as a curious site.
It was a short reading. The leaks below are derived from the code, and none was run as an attack, so their sizes are not measured.

## Fixed: a coordinator could draw fresh dithers

The first visit seeded one dither from all members and their lists of variants. Adding or dropping any variant gave new thresholds
for the same numbers in the same units. The mean of such repeats is the exact total, which is harmless. Their distribution is not:
it is that of a sum of coin tosses whose probabilities are the sites' fractional parts, and it determines those. With few sites, a site
could estimate the others' scores modulo the unit.

A threshold now depends only on the site's key, the null model, the round and the variant, as it already did in profile rounds. Each
variant has a fixed run of its scan's stream, so consecutive variants still share a block of BLAKE3's output. Deriving the threshold from
the value was rejected: values that differ in their last bits would again be rounded afresh. The cost was not timed.

`a_row_has_the_same_bits_whatever_else_is_in_its_batch` tests this. It failed after the first version of the fix, because a vector's entries
took their thresholds in reverse within each word, and so depended on where the words ended. A scan's numbers and units still change with its group, so a
coordinator can get several roundings, but all of them use the same thresholds.

## Fixed: two groups could differ at a single site

The totals of one scan in two groups differ only at the sites whose residualised genotype differs. Each site decided alone which of its
site covariates all members had in common. So if one group had a covariate in common and the other did not, and only one carrying site
was affected, the difference in Σ *w*′ *h*² *z* depended on that site's genotypes alone. That falls short of promise 3.

| option | result |
|---|---|
| Share a subgroup only between scans that name the same site covariates | Not enough. A member whose trait one site lacks still changes that site alone. |
| Leave site covariates out of the residualised genotype | Safe and simple, but with three site covariates that carry ancestry the first visit finished 3% of the rows of two common traits, against 38% and 27%. For 29 scans of 620,000 people with ten site covariates, it took 284 s of CPU against 227 s, planning included, and 69 bytes a row against 52 (one run each, on an overloaded machine). |
| **Chosen:** count the sites that cannot use all of the leader's site covariates, or have none, and use them only if the count is zero | One more small field in a batch. A subgroup whose members have the same sites and site covariates is as fast as before. Any other has the second option's cost. |

With one leader there are now only two choices of site covariates, and they differ at every site that analyses somebody. This argument has
had no second reader. `every_site_leaves_out_its_site_covariates_if_members_disagree_on_one_at_one_site` tests the rule. Dividing
subgroups by their contributing sites would win back the speed for traits that some sites lack; it is not built.
A second reader later found that the argument overlooks the intercept, and [subgroups are now divided so](bugs/leader-singles-out-site.md).

## Left open, and now documented

| finding | why it was not fixed |
|---|---|
| The byte kernel's units come from the people of all members, including those that withhold the variant or did not ask for it. They reach another member's noise and bound. | A mask for each variant would slow the innermost loop. The signal is the largest residual in 2,048 people, summed over tiles and sites. |
| A site at the cap of a size or a share sends a known constant, which leaves the sum over the others. | Sending a random number above the cap would hide most of it, for one more bit in each such field. The numbers are coarse, and three sites can already solve for each other's allele counts. |
| The count of sites at which members disagree on a covariate shows where two strata overlap, if the covariate is a rank. | The pair check already reveals counts of this kind. |

## Looked for and not found

- **Carries between fields.** Each field's total has a range: counts by their limits, the score and the direction by the Cauchy-Schwarz
  inequality, and the rest by the pooled sizes. `Field::real` leaves a unit for each site's rounding. NaN counts as the cap or as out of
  range. A faulty worker whose number fits its own field can still overflow a total, but it could also just send a wrong number.
- **Shapes that depend on one site.** Widths, units, subgroups, leaders and the number of rounds follow from the null model and
  from totals. The list of site covariates differs between sites, but enters no length. A site covariate has exact zeros for the shared columns.
- **Placeholders.** A member that fails stops the whole job before the next upload. A site out of range makes all sites skip the variant.
- **Sums before the gate.** A member's fit is removed at its own gate and voters, before its calls. A leader that withholds a variant
  sends no direction for it, and the others use the mean of a member that passed.
- **Plans.** Each member is checked alone against its request, its site set, the census, its voters and withdrawals. The job's subject
  covers every member's plan and variants, so sites that were told different groups have different masks.
- **Public dithers.** The gateway derives the key from its own secret whenever it builds a model.
- **Unlisted totals.** Every round of the first visit and of the profile rounds is in `docs/protocol.md` or `docs/profile-rounds.md`.

The sparse kernel, the carrier limit's lower bound and the coordinator's scheduling were not read.

## A later review, of the cheaper first read

Another reviewer briefly read the changes of [fewer products](fewer-products.md) and [lone scans](lone-scans.md), and found no wrong row and no dependence on the group, the batch or the processor.
The first read's four tests also passed once on a Zen 5 with 200,037 people and 36 variants, where one person in 128 had a component a thousand times the usual size. The 6,877 rounding errors had 0.52 of their stated deviation.

| change | why it holds |
|---|---|
| the plane of max(h² − 1, 0) | Σ w zz' is the identity, so the norm of Σ w h² zz' is at most 1 plus the excess's trace. A recipe without that sum takes it as infinite. |
| Winograd's product | Words of at most 16,384 and 16,383 differ by at most 32,767. The rest is exact modulo 2³², and each block of 256 goes to float64, so the number of people does not matter. A variant whose h overflows the planes harms only its own lane, which is discarded. The padded last block takes the plain product. |
| linear scans' shared columns | Those left out are subtracted with their rounded values, so their errors cancel. A scan reads only its own number of digits, and only its design decides whether it shares. |
| a linear scan's rare variants read once | The linear product never looked at the request for float64, and the verdict still counts its rounding. |

**Σ w h² in float32 can exceed the allowance of 3e-7.** In dense records with one carrier in 4,000 to 10,000, the others' terms are rounded on a carrier's. The kernel was off by up to 3.9e-7 of the sum, and a model of its loop by 5.4e-7. With one carrier in 1,000 or in 10, it was under 4e-8.
We left it. In those records the stated deviation of φ's cubic term is at least 1.8e-4 of the information, so by derivation the verdict keeps a first read only if |β| is under about 0.02. `BETA` then moves by about 1e-8, and `SE` by half the sum's relative error, which the allowance covers. No whole scan of such records was refitted.
