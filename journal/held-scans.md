# Holding scans, and checking them together

Release 0.1.0 admitted one scan at a time, under one lock for the whole consortium, and a refusal was final. Thirty scans
therefore took thirty times the rounds, one site's hung file read stopped scans that left the site out, and a corrected value barred
its trait for good. This entry is about how the new checks are run. [The rules](../docs/disclosure.md) say what they are.

## Who starts an admission

A separate task for admissions would need its own site timeouts and its own reasons for waiting, which each scan's driver already has.
So the drivers work like a database's group commit. The first to take a site set's turn waits until submissions pause, submits
every waiting scan, and writes all the decisions to the ledger. If that job fails, it tries its own scan alone, so one bad request
cannot stop the rest. `in_lockstep` merges the rounds in which the sites agree on each scan's model. One scan and thirty both took
21 rounds with two privacy groups.

A hold is an end state that an approval, a consent or a rebuild takes back, so it needs no slot. Each of those three raises a
revision number, and a hold that was decided under an older one is ignored. Otherwise a rebuild that overtook a slow admission would leave
its scan held.

The null fits run as separate jobs at the same time. A queue had 16 slots, which would have made two waves of a week's thirty scans, so it now has 32.

## Locking the history

Two jobs on overlapping site sets can reach two sites in opposite orders.

- One lock for all coordinators prevents that, but is the lock behind which the hung read blocked everybody.
- Letting the newer job abort the older makes both retry, and they can abort each other for ever.
- Chosen: the first site of each privacy group locks in the charter's order, one round for each group, and then the others lock.

A job reads its files, and waits one round for all sites to have done so, before it takes the lock. If a site hangs later, the job gives way to
one that does not need all of its sites, after 15 s without a total ([why](bugs/slow-admissions-abort.md)).

## Reading a history back

Each job lists the ledger's records. If a site lacks any, the job ends at once and is run again with them. That needs no state in the
session. At first the sites completed each other's histories before they looked at the list. The test that damages every site's files then
hung, because each site declined over a record that no other had. The ledger now comes first.

## Consent

An operator has the site's key, and often no analyst's key. `cofit history consent` writes a file, and then tells a coordinator over the kind of link that
`cofit doctor` uses. Having the gateway poll for the file would be simpler, but `scan wait` straight after the command would still report the old hold.

Writing the tests showed a case that we had not expected. After a scan without site e, a scan of only a, b and c is held, since the two differ by d and f.
Neither is in that scan, so an approved scan is checked by all sites whenever all are ready.

## Holds that surprise people

With three sites, a rare trait with no case at one of them needs that site's consent. A value that is
corrected to `NA` in a complete trait needs one approval even after a rebuild. Under `strict`, `rint` ranks men, women and everyone
differently, so they are not exact combinations.

A site that has lost its history cannot recompute a column whose data have changed. Until a rebuild, it then helps no scan past the distance check under `strict`, and
that check skips the column under `standard`. With three sites, each new column then needs one approval.

## Measurements

`bench/admission.py` times thirty scans of 11 covariates at 14 sites, with 80 ms round trips and an empty history. All sites shared one machine of 32 cores
with a load average of 100 to 270 from other work, so these are upper bounds.

| people | policy | checks | with the null fits | the largest gateway's processor time |
|---|---|---|---|---|
| 20,000 | `standard` | 6.5 s | 10.2 s | 1.2 s |
| 620,000 | `standard` | 10.4 s | 20.2 s | 37 s |
| 620,000 | `strict` | 12.9 s | 30.4 s | 37 s |

Earlier runs at the highest loads took 46 s under `standard`, and 33 to 65 s under `strict`. In a profile of the largest gateway, the null fits took over half of
the time, and the digests 4%.

A stratum that omits 2,000 people passed `strict` at six sites of 20,000, and was held at six of 30,000. The distance check's threshold grows with the cohort.
