# Independent signals and credible sets

A locus's lead does not say how many causal variants it has, or which they are. Meta-analyses approximate that from a reference panel's LD.
cofit can condition exactly, so `cofit scan loci --stepwise` is a loop over ordinary conditional scans.

[A second reader attacked it](review-of-signals.md), and lists what conditioning still shows.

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

Only the history says which earlier variants to read, and at first they were read under its lock, where a hung worker would have delayed every admission.
Now the job lists the pairs, lets go, counts, and locks again. That takes two more rounds, and only if there is a pair.

A short list is one window, so its pairs grow with the square of the leads. With 8,000 variants and 60,000 people, 359 loci took 480 scans and 430 CPU seconds.
Ending each count at the cap, and taking each mean once, made that 247, with no function above 5%. A repeat of the command took 4 s.

## The conditioning gap

Privacy groups, and the sites that set a scan apart from an earlier one, are counted before the variant's mean is opened.
A batch takes the sites that supply the trait or a covariate from the null fit, but a conditional scan's own fit opens the variant's totals.

| option | outcome |
|---|---|
| Fit the null model without the variants first | Built first, and never timed. It doubles the null fit of every conditional look-up. |
| Remember that fit | Not built. A new model would still pay. |
| Find the sets from means and unweighted variances (`supplier_sets`) | Chosen. Its five rounds travel with the five of the variant's own filter. |

The fit only supplied the variance of which a site must have a thousandth to count as a material supplier. A site near that line can now be in the set for rows and not for conditioning, or the reverse.

## Cost

These are from an overloaded machine. The two programs ran at the same time, with 14 sites, 620,000 people and 3,000 variants a locus (`bench/signals.py`). The figures are CPU seconds of all nodes.

| | linear | 1ea75600 | logistic | 1ea75600 |
|---|---|---|---|---|
| an ordinary scan of 6,000 variants, once | 20.6 | 21.8 | 16.8 | 19.7 |
| a conditional look-up | 7.6, 7.2, 6.9 | 6.5, 7.0, 6.9 | 11.6, 11.4, 11.5 | 10.5, 11.6, 11.4 |
| one locus with three signals, in five scans | 37.4 | | 54.2 | |

An earlier run took 28.8 and 50.5 for the locus. So 200 such loci project to 1.6 to 2.1 core-hours if linear, and 2.8 to 3.0 if logistic, against a target of 3. A locus with one signal takes one scan.

With ten sites and round trips of 80 ms, look-ups took 12 s. The new rounds first added 0.7 to 1.2 s wherever there was an earlier variant nearby.
Integers and reals travel in separate rounds, so two votes became reals, and all of a scan's variants now pass their filter together.
That leaves 0.5 to 0.8 s more with one variant and an earlier one nearby, and nothing with three, or with no earlier one.

## What was checked

- `tests/e2e/test_signals.py`: leads and sets equal those of the same steps in statsmodels, for a linear and a logistic trait. So do those on X, under both codings of males.
  `PIP` is tested to 1e-4 if linear. That failed once for the logistic trait, whose `CHISQ` is promised only to 1e-4 of its size, so there it is 1e-3.
- The simulation runs conditional scans in 53 schedules of faults and lost disks. Rows equal the pooled fit, and two near copies never both get rows. It does not run the command's loop.
- `tests/disclosure/test_conditioning.py`: the seven scans that must be refused all complete in the program without the rules.
- Six sites, 40,000 people and 6,000 variants, on an overloaded machine: 26 loci and 32 signals took 38 scans and 8.5 s, and 0.4 s when repeated.
- On a second cluster with those data, the command, two gateways and the coordinator were killed during the search, once. It ran the same number of scans, and gave the same signals, sets and `PIP`.
  Three `BETA` and one `SE`, which come from each cluster's own source scan, differed in the last digit.

## Left

- [What the review left open](review-of-signals.md#leaks).
- A missing dosage is compared at an estimate of its mean fill. The count does not allow for site covariates or each sex, and skips variants of an earlier variant list.
- [A conditioned row can be nearly one site's own](bugs/conditioned-row-is-one-sites.md), and the search makes many such rows.
- No test covers the retry of a failed step, an earlier variant in an unreadable chunk, or the refusals of an incomplete scan, a reduced one and an earlier freeze.
- A lead whose carriers are all cases or all controls is conditioned on by leaving them out. The command says only that the people differ.
- The steps of an approved scan can each be held again. `Study.loci` takes its scans one after another, and there is no `cofit study loci`.
- The steps crowd `scan list`, `lookup` and the page's lists. The page lists a set but does not mark it in the plot, and cannot show a region of over 50,000 variants.
