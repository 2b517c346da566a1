# After a rebuild, a consented scan of women can hold the repeat of men

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The repeat was held by the distance check, although it showed only what the site had consented to. An approval
releases it, but only until the next rebuild that changes the strata.

Since [changed strata are tested despite a consent](changed-sets-not-all-compared.md), there can be more such holds under `standard`. With two traits that a site
lacks and one corrected sex each night, two scans were held after each of three rebuilds, against none before. Of nine orders of scanning, three got more
holds, two fewer and four as many. Six orders under `strict` did not change.

**Cause.** A set that a rebuild has changed is not compared with later changed sets, so the exact combination is missed.

**Fix.** Each site says whether a proposed combination leaves exactly the difference between two sets to which it has consented, for all of the scan's variants. If every site at which it leaves anybody says so,
the combination is passed over. It does not become an exact combination, so all others are still judged, and one further person at any site holds the scan.

An earlier design had the consenting site count nobody. That made the combination exact, and an exact combination passes a set whatever else is close to it.

**Cost.** One more count of sites for each proposed combination, in the same round.

**Test.** `a_consented_stratum_does_not_hold_the_other_after_a_rebuild` in `crates/disclosure/tests/checks/changes.rs` tries all 24 orders of the four scans under `standard`.
`a_consented_stratum_does_not_excuse_a_further_person_after_a_rebuild` is beside it.
