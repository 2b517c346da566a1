# Whose data make the planes, and what a change to them shows

**The problem.** The shared pass regresses each variant on an intercept and the site's principal components, over all of the site's people, so that scans of
different people can share the result. A scan's rounding therefore depends on people whom it does not analyse, and whom its pins did not cover. If one
site's planes changed between two attempts at a row, the two totals would differ by that site's own rounding error. That is zero where the site has no carrier.

## Which columns

Users name covariates, and do not say which are principal components. The rule must depend on the scan alone, since no total may depend on its group.

| option | verdict |
|---|---|
| An option | Everybody would have to learn it, for a choice that changes only the speed. |
| Every numeric covariate | A week's scans differ in `bmi` or a tenth component, and would have three sets of planes. |
| Names with "PC" | It misses `EV1`, `C1` and `22009-0.1`. |
| **The first eight of a numbered series** | Chosen. A series with "PC" in its names goes first, and then the longest. Shared and site covariates count alike. |

The limit lets scans with 9, 10, 20 or 40 components share. A wrong guess costs second reads, and never a digit, because a site checks that the columns lie in
the scan's span and otherwise uses none. On X the male indicator is one more column, if sex is a covariate.

## A change during a scan

The plan pins each site's people and values. We first meant any change to end the scan. But the planes hold everybody, so each withdrawal would then have ended every
running scan, and scans that leave the person out have always gone on.

| option | verdict |
|---|---|
| End the scan | Simple, but a scan of women would fail for a man's withdrawal. |
| Go on with the old planes | They would use the genotypes of somebody who has withdrawn. |
| Agree on a seed at the start of every job | It costs a round. Worse, a dishonest site and a coordinator could then have everybody round the same row afresh, as often as they liked. |
| Go on with exact rounds | We estimate that those take ten times as long. |
| **Switch once to planes of the scan's own people** | Chosen. |

A site that no longer has what it pinned declines the scan's part of the job, and the coordinator asks again with `has_own_planes`. That flag is in the job's subject, so the masks cancel
only if every site has switched. The new planes come from the scan's kept columns, which no edit reaches, and any withdrawal that touches them ends the scan anyway. A row can thus be
opened in two ways, and in no more. The scan then shares no planes, and its last digits may differ from those of an undisturbed run. Nothing else is kept on the disk.

The dithers are keyed by the secret that also keys the freeze's fingerprint and the columns' digest. A site that has lost it declines the scan before it rounds anything.

## A later repeat

A repeat of a scan has the same null model. Had its dithers depended on that alone, a repeat after an edit to somebody outside the scan would have shown what a retry must not.
So every dither depends on a seed, which hashes a keyed digest of each site's inputs.

- If no site's inputs have changed, a repeat opens the same bits, and shows nothing new.
- If any have, or after the switch above, every site rounds afresh. The difference of two totals is then the sum of all sites' rounding errors, plus the change in one site's truncation error.
  That change comes from moving the slopes by one person's share, so it is far below the noise. This is an argument, and not a measurement.

The shares are gathered, and not added under masks. With a sum, a site that had seen one attempt at the plan could choose its share to restore an earlier seed. The price is that the other sites
see which site's components or withdrawals have changed since an earlier scan. Readers of plans see only that some site's have.
