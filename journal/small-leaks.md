# Closing the small leaks

A second reader went through what the threat model listed as remaining, and asked of each item whether it was real and whether
it could be closed in a few lines. Each defence below has an attack in `crates/attacks` that works without it.

## The 80% limit on groups

Only the code that forms groups kept it, from sizes that operators typed. With 200, 8 and 8 people in a group, a scan of that group
left under 15% of the variance of the large site's allele counts unexplained.

| option | verdict |
|---|---|
| put the sizes in the charter | they go stale, and nothing ties them to the stores |
| gather each site's count | opens what no sum does today |
| **sum each group's people; each site judges its own part** | chosen: two small rounds for each freeze, and a scan of the group would give that total anyway |

A single group passes. It is never a difference of two site sets, and refusing would leave three uneven sites with no consortium at all.

## Corrected genotypes

One site corrects one person, and the same scan before and after gave all 37 of that person's old genotypes. The right rule counts the
people who changed at each variant. It needs the old store or a digest for each person, a pass over all genotypes at each freeze, and a
way to match variants across lists. We built the rule that needs none of that: stores change at no site or at three. It stops the likely accident, and
not three sites with one correction each.

Comparing with *every* earlier freeze was our first thought. It would have barred a site from mending its first import, so only freezes on
which a scan was put to admission count. A site with a new key gives a new digest for the same store, so each digest travels with a mark of its key.

## A stratum of one

We expected to reword one error. But one person and nobody differed in three places: the levels of a categorical covariate, admission,
and the search for offsets, which a site with nobody skips. The label for `--males` did the same. So a capped count now comes before
all of them. It rides on the round that settled the family, and two of the plan's last rounds became one, so no scan has more rounds than before,
but for a dry run with `--model linear`, which has one more.

The limit is five, as for labels: fewer people seldom pass `max_leverage`, and never the default gate. Any limit moves the edge rather than removing it.

## Withdrawals

A scan's rows are all of one set of people, so a running scan cannot drop somebody; it can only stop. Each batch reads the list, and looks
through the people only if the list has grown. An unreadable list does not stop a batch, since editors replace files.

## Left open

| item | why |
|---|---|
| a request never expires | A rerun opens the same sums (a test compares them), or faces admission. An expiry would need clocks, and would break `resume` after a long outage. |
| a made-up ledger position | It looks exactly like entries that the ledger lost, for which stopping is the point. The message now names the signer, and a test shows that revoking it mends all. |

## Crafted coefficients

The old test only showed that an altered total moves the sites. The real attack forges a plan whose model is so steep that only one person has
any weight, and reads the first weighted sum. It recovers at least 95 of 100 genotypes. It needs two defences gone, the plan's signatures and the pad,
and either one alone stops it.
