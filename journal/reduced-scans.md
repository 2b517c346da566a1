# Going on without a group

## The problem

A site drops out of nearly every scan, with several in flight. Each is then admitted again on the groups that are left. Nobody had measured how often
that is refused, or what it costs later scans, and `admission/remainders.rs` had had no second reader.

`examples/outages.rs` takes the workload of [admission](admission.md) in waves of ten scans, loses one site in each wave, and puts all ten to the
groups that are left. "Closed" counts only variants that one to four sites lack; no other variant is touched by any of this.

## The remainder rule was wrong in 18 orders of 24

Two scans differ by one person in one group and by many in another, and both are run on the second alone. The rule knew a repeat only if it came
*after* the scan that it repeats. A scan that is submitted during an outage and resumed later comes the other way round. A test of all 24 orders
had all four scans admitted in 18, and `tests/disclosure` gets the person's genotypes from one of them. Now a wide scan notes the narrow ones that it
widens, and whichever scan comes last is refused. That can be the wide one.

The rule also split groups into "close" and "apart", so a difference of 21 people in each of six groups had no close group. It now keeps each group's capped
count, and adds up what the repeats leave.

It was not what stopped ordinary scans: none of 355 at 620,000 people, and 2 of 87 at 20,000.

## What did stop them

| sites, people | scans in flight | stopped before | now |
|---|---|---|---|
| 14, 620,000 (3 runs of 12 waves) | 355 | 14 | 14 |
| 14, 20,000 (3 of 3) | 87 | 16 | 11 |
| 6, 100,000 (10 of 3) | 294 | 174 | 84 |
| 6, 20,000 (3 of 3) | 88 | 37 | 36 |
| 6, 620,000 (3 of 3) | 90 | 15 | 15 |

- All 14 would have exposed a group with too few sites in the scan; those that we looked at were traits that some sites lack. That is the rule's purpose.
- Two repeats were held to the full `min_difference` from each other, though each may be within a quarter of it from the other's wide scan. They now get the quarter too.
- With two groups, one earlier trait that a site lacks barred that site's group from *every* later reduction: over those three sites the two scans differ by one site.
  But that part of the earlier scan is fragile, so it is never bared. The comparison is now waived, if two sites of the other group veil every column.
  Our first thought was to waive it for any number of groups. But several repeats then add up to the hidden part (reasoned, not built), so it holds for one absent group and a wholly fragile rest.
  That waiver gave away a person, and [was narrowed](cryptography-review.md#a-second-reading-of-the-rules-for-outages).

Two groups remain a poor place to reduce: one run of the ten still stopped all 30. Most of the rest seem to be scans of one sex, or complete traits beside them, whose difference
is a mixture of just three sites' counts. They wait for the group, and lose nothing.

## Variants that a site lacks

After a reduced scan, later full scans withheld for good the variants that only two sites of the absent group hold: the difference would be those two sites, and
each would learn the other's. That reason is sound, but the defence was on the wrong side. In the usual order, full and then reduced, nothing was checked, and a test
gets one site's exact allele count from it.

| option | verdict |
|---|---|
| drop the check | a site sees another's contribution |
| the census asks for three holders in each group | also costs each `--sites` scan that leaves a group out because it lacks the trait, where there is nothing to subtract |
| **a repeat, or a scan that lost a group, keeps them closed** | chosen |

| at 620,000 people, three seeds | closed for good in scans on all sites |
|---|---|
| no outages | 0.1, 0.2, 1.3% |
| outages, before | 5.2, 12.2, 15.7% |
| outages, now | 0.8, 1.2, 0.8% |

The price is paid by the reduced scan, in time: 40 to 53% of such variants now wait for the group, and with two groups of three, all of them (85% were closed before). They used
to be `WITHHELD` where admission closed them, which is final; now they are `REFUSED`, and `resume` fits them. Under `--sites` they are `WITHHELD`.

Outages still cost later scans a little: 5 of 360 were refused, as before, against 2 with no outages. And a `--sites` scan of people whom nobody has scanned yet still opens these
variants, so a wider scan of them must withhold them. It now withholds only the common ones, since no reduced scan opens the others.

## What the outside check still found

One variant in 12,000 was fitted before an outage and withheld after it. The reduced scan had kept it closed, as it should. But the check on missing calls still held
later scans against that scan, and found one site between them. It now skips a scan on fewer sites that never opened the variant.

Writing the test for that showed a leak. A site whose file has a variant but not one call, as merged files do, counted as holding it. A repeat without that site's group
then gave one neighbour the other's exact allele count. The census now counts such a site as lacking the variant. A site with only a few calls still counts as a holder.
