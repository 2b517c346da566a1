# The disclosure checks, second design

## The problem

The [first design](admission.md) summed blurred Gram matrices, and failed both ways. In prototype attacks on it, an analyst read 110
people's records from published rows, and a site solved for its two group mates' allele counts. It also refused 12-41% of routine
requests (a prototype figure), with remedies that no analyst could apply. Nobody could say what its rules guaranteed. Commit
`f9b056e` has those rules, and the entries on [reduced scans](reduced-scans.md), [small leaks](small-leaks.md) and
[narrower sums](narrower-sums.md) describe them.

The replacement makes fewer claims, each with an argument ([the threat model](../docs/threat-model.md)). Sites compare keyed digests
of columns, and under `strict` each regresses a new column on its own history and votes. A scan that fails is held, and can be approved.
The crate's source went from 4,927 lines to about 4,250, or from 3,659 to about 2,950 without comments and unit tests.

## What a review changed before it was built

Somebody who had not written the design attacked it, on paper and in a small model. Figures in this table are from that model.

| finding | change |
|---|---|
| One pending withdrawal at each of three sites padded the pair check: 77 of 808 traits that one site lacked passed. | A site counts only if the column also differs without its pending withdrawals. Then none passed. |
| The exact means of two held scans differ by one person's value. | The outlier check pools rounded moments. Nothing exact is opened before the record is stored. |
| A coordinator can fork a chain of records. | The history is a grow-only set. Sites store a record before they sign it, and each job starts from the union. |
| A rerun without a group shows one site's sum, if only that site of the group carries the variant. | The census allows such a rerun only where each group carries the variant at no site or at three. |
| Consent that subtracts a mark makes other pairs fail, and a lost consent makes pairs pass. | Two totals are opened: the sites that count, and the sites that object. |
| A digest of values filled with a pooled mean changes at every site at once. | Digests are of raw local values, keyed by person. |
| Approvals and rebuilds can be replayed. | An approval binds each site's fingerprint of the data. A rebuild is applied once. |
| A verdict tells a site whether a filter matched 0 or 1 people. | A size check comes first, with one fixed message. Bisection of a filter remains, and is listed. |
| A repeat inherited too much. | A repeat is still paired with everything else, takes only votes that exist, and faces the outlier check. |
| Least squares minimises the plain sum of squares, and not the capped one. | The promise is now about the sum of squares. |
| `strict` holds every log-normal trait. | An approval of outliers stays with the column, and the hold suggests `log` or `rint`. |
| A stratum that omits 2,000 people is held only if the trait was scanned before. | The test scans it first. Each site's count faces a share of the pooled weight, so a hundred equal sites would each need a quarter of their own left. That limits growth. |
| Sites outside a scan cannot consent. | Each entry counts its non-zero sites by group, and an approved scan can be checked on all sites. |
| In one job, a held scan could help or hinder another. | Verdicts are reached in order from the totals, and a scan that depends on a held one is deferred to the next job. |
| The null fit's exclusions collide with the scan's own first version. | What a site can exclude alone is excluded before the first digest. |
| A combination's coefficients are not unique at a site with one sex. | Every site may propose one, and any that all confirm is enough. |
| A withdrawal between hold and approval makes the approval stale. | The scan is held again, and says why. |
| A consent stored as two digests is void after a withdrawal. | A consent names two entries, and follows them through rebuilds. |

## What building it changed

**A retry forgot its scans.** A repeat with the same definition needs no new entry. After a crash, the retry was such a repeat of a record that
the sites had stored but the ledger never got, so it wrote nothing. Losing every disk then lost a scan that had run. The randomised test
found this in its second sequence. A column now goes without an entry only if every site knows that its duplicate is in the ledger.

**The first record accepts the withdrawals so far,** and the first job on a site set enters its column of everyone. The review had the
freeze do both, which would have held every complete trait after a withdrawal that no result had yet seen.

**Changed groups need no new sum.** An old entry's count for each old group bounds how many absent sites differ. The lower bound counts, and the
upper bound objects.

**The distance check's state is a cache.** The values are files named by their digests, and the Cholesky factor is reused as far as its list
of digests is still right. One function therefore handles new columns, held ones, rebuilds, lost files and a change of policy. Products use
`ndarray` in blocks of 64 columns. We had planned a popcount kernel for binary columns, and did not need it.

**An approved outlier passes in strata of its trait,** if it has the same value and still supplies under a quarter of the variance. We guessed that
this would save 1.5% of scans. It saved 9 of the first 1,200.

## The share of scans held

`crates/disclosure/examples/workload` has 14 uneven sites and 30 scans a week, with the first design's mix of traits and models unchanged. Its
`awkward` mix adds nearly complete traits and strata by age. Holds are approved each week. Each figure is one run of 1,500 scans.

| people | `standard`, usual | `standard`, awkward | `strict`, usual | `strict`, awkward |
|---|---|---|---|---|
| 5,000 | 2.9% | 7.5% | 76% | 78% |
| 30,000 | 1.7% | 6.2% | 45% | 50% |
| 620,000 | 1.2% | 1.1% | 10.9%, and 10.8% on a second seed | 22% (600 scans) |

The targets at 620,000 people were 3% and 10%. **`standard` meets its target, and `strict` misses by under a point.** On the second seed, the distance
check held 5.5% of scans, the outlier check 4.3% and the pair check 0.9%. On the first, 25 scans of the first week were held by the outlier check at
once, which accounts for 1.7 points. If no hold is ever approved, `standard` holds 2.1% on the second seed, and `strict` held 12.7% of the first 300, against 10.3%.

We read every hold of the second seed's first 390 scans, and each was the rule working as specified. The outliers were all log-normal traits, which
the workload scans raw although an analyst would take their logarithm. The others were complete traits that some sites lack, and adjusted models of rare or nearly
complete traits, which differ from earlier columns in a few hundred people or fewer. We loosened no threshold and left the workload alone. `strict` is no use at
30,000 people, and the awkward mix doubles its holds at 620,000.

## What the rules for one site's sums cost

The share check, and the rules for [site sets](bugs/groups-leave-one-site.md) and [each variant](bugs/absent-sites-hold-variant.md), came after the
figures above. The workload's share of scans held is the same with and without them. It has no trait in a wrong unit, and none at under ten sites.

| workload | before | after |
|---|---|---|
| `standard`, 30,000 people, 600 scans | 2.0% | 2.0% |
| the same, awkward | 8.8% | 8.8% |
| `standard`, 5,000 people, 600 scans, none approved | 5.3% | 5.3% |
| `strict`, 620,000 people, 300 scans | 10.3% | 10.3% |

These are the shares of 4,000 variants withheld in a synthetic consortium of 14 sites and 30,000 people, with site intercepts.

| scan | `standard`, before | after | `strict`, before | after |
|---|---|---|---|---|
| height | 3.2% | 3.2% | 24.3% | 24.3% |
| a common disease | 3.2% | 3.3% | 24.3% | 24.3% |
| height in one sex | 4.2% | 4.4% | 29.1% | 29.1% |
| height in the other | 4.5% | 4.8% | 30.1% | 30.1% |
| 1 case in 500 | 3.5% | 9.7% | held | held |
| a complete trait that three sites lack | 3.9% | 9.2% | held | held |

In the last two, some sites analyse nobody and the others everybody, so subtracting a scan of everyone gives the absent sites' allele counts. The
further variants are those that one or two of them carry. An admission of thirty scans takes 16 rounds instead of 10.

## After the fixes for one person

These are the shares of scans held once `standard` had its [distance check](bugs/strata-leave-one-person.md), and the outlier check
[covered binary columns](bugs/two-valued-outlier.md). Neither withholds a variant.

| workload | before | after | of which the new checks |
|---|---|---|---|
| `standard`, 620,000 people, 1,500 scans | 1.2% | 1.2% | none |
| `standard`, 30,000 people, 600 scans | 2.0% | 2.3% | 2 scans |
| the same, awkward | 8.8% | 13.3% | 27 scans |
| `standard`, 5,000 people, 600 scans, none approved | 5.3% | 7.8% | 13 scans |
| `strict`, 620,000 people, 300 scans, second seed | 10.3% | 10.3% | none |

Every new hold was by the distance check. The awkward mix has many traits that only a handful of people lack. The figures for before are the earlier runs above.
At 620,000 people, thirty scans took the largest site from 2 to 11 s on a saturated machine, in 16 to 19 rounds, and that did not grow over 1,500 scans.

## Time

These are the largest site's computing times (206,000 people, 12 registered covariates), on two to five threads of a heavily shared machine. They leave out
reading files, the network and the null fits.

| | thirty scans, first week | thirty scans, after 1,470 | rounds | upload |
|---|---|---|---|---|
| `standard` | 1.4 s | 1.7 to 2.4 s | 10 | 0.4 to 2.0 MB |
| `strict` | 1.4 to 3.4 s | 1.6 to 4.4 s | 14 | 0.4 to 2.0 MB |

A deferred scan costs another job: the worst week that we saw took three, in 42 rounds. A rebuild under `strict` after 1,500 scans took 38 s, and the last thirty
scans then all passed again. A covariate that is not registered gets an entry in every scan, so a long history without registration is much larger. We did not measure that.

## Testing

`tests/checks/sequences.rs` runs random scans, corrections, refreshed traits, withdrawals, approvals, rebuilds, crashes, and lost, old and damaged
disks, at 3, 4 and 6 sites in one group. An auditor with every raw value tests each admitted column against the two promises, and a twin with intact
disks must admit it too. No promise broke in 800 sequences, with 10,490 admitted scans. Four planted errors are each caught: a forgotten history, forged consent,
withdrawals taken for missing values, and no distance check. Several groups, forks and lost keys have only fixed tests.

One sequence left the only copy of an unsigned record damaged. The site then declines until its operator deletes the file, because it cannot tell that
the record never ran. The test now plays that operator.
