# Independent signals and credible sets

A locus's lead does not say how many causal variants it has, or which they are. Meta-analyses approximate that from a reference panel's LD.
cofit can condition exactly, so `cofit scan loci --stepwise` is a loop over ordinary conditional scans.

**The two disclosure rules below have been tested only by their author.** Somebody else must attack them before a release.

## The search

`report/src/signals.rs` has the method, and no I/O. Given a region's scans so far, it returns the signals or names the scans that it lacks.
The command submits those for all regions together. The web page finds them in the ledger, so nothing new is stored.
A step's request key is a digest of its variants and its conditioning, so a repeated command runs nothing twice. A step that failed or was refused under an earlier command gets a new key.

SuSiE was rejected after a prototype on 576 simulated loci. Its sets held a causal variant 97.2% of the time, against 97.8% for stepwise conditioning,
and it opened a median of 8 products with the LD matrix, against 2. That prototype also exchanged earlier leads after each step, which this search does not, so its coverage is not measured.

## Nearly identical conditioning variants

Two conditional scans differ by a sum over the people in whom their variants differ. Under `standard`, those people must pass the carrier count (`jobs/near_duplicates.rs`).

| option | why not |
|---|---|
| Compare in the planning job | A twin that differs at one or two sites would be held by the pair check first, and the search would wait for an approver. |
| Compare among the analysed, before the checks | With a filter for a few people, the verdict would say whether their two genotypes are equal. |
| Compare only among everyone | Thirty differing people can be three in a stratum. |
| Compare with every other variant | In such a stratum each of two variants would be refused in favour of the other. |

So admission compares among everyone before the checks, and among the analysed after them, and only with variants that entered the history first.
Gateways know no positions, so the window is 20,000 places or a 500th of the list, in place of 2 Mb. Exact copies pass, since they open nothing new.

## The conditioning gap

The sites that supply the trait or a covariate are known only from a null fit, and a conditional scan's own opens the variant's totals.
Planning now fits the null model without the variants first, and counts their carrying sites in its sets. That is a second null fit in **every** conditional scan, look-ups included, and it has not been timed.
Privacy groups, and the sites that set a scan apart from an earlier one, are counted before the variant's mean is opened.

## What was checked

- `tests/e2e/test_signals.py`: leads and sets equal those of the same steps in statsmodels, for a linear and a logistic trait. `PIP` is tested to 1e-4, since it comes from rounded rows.
- `tests/disclosure/test_conditioning.py`: the seven scans that must be refused all complete in the program without the rules.
- Six sites, 40,000 people and 6,000 variants, on an overloaded machine: 26 loci and 32 signals took 38 scans and 8.5 s, and 0.4 s when repeated.
- On a second cluster with those data, the command, two gateways and the coordinator were killed during the search, once. It ran the same number of scans, and gave the same signals, sets and `PIP`.
  Three `BETA` and one `SE`, which come from each cluster's own source scan, differed in the last digit.

## Left

- An attack on both rules, and conditional scans in the simulation.
- Timing at 620,000 people, against the target of 3 core-hours for 200 loci.
- Combinations of three variants. Also B among everyone, less B in one stratum, gives B in the other without any comparison there.
- A missing dosage is compared at an estimate of its mean fill. The count does not allow for site covariates or each sex, and skips variants of an earlier variant list.
- [A conditioned row can be nearly one site's own](bugs/conditioned-row-is-one-sites.md), and the search makes many such rows.
- The earlier variants' dosages are read while the history is locked, so a hung worker delays other admissions.
- A variant that was admitted and then refused by its plan still counts as an earlier one.
- A refusal's text is not signed, so a dishonest coordinator could choose a substitute. The command names every substitute.
- No test covers the count among sites that set a scan apart, the retry of a failed step, the notice of a low call rate, loci on X, or any refusal but that of `--coding`.
- A lead whose carriers are all cases or all controls is conditioned on by leaving them out. The command says only that the people differ.
- The steps of an approved scan can each be held again. `Study.loci` takes its scans one after another, and there is no `cofit study loci`.
- The steps crowd `scan list`, `lookup` and the page's lists. The page lists a set but does not mark it in the plot, and cannot show a region of over 50,000 variants.
