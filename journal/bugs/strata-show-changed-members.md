# Strata give the sums of a site that has left or joined

**Status.** Fixed.

**Found by.** An outside test of the fixes that protect one person's data.

**How it showed.** Everyone was scanned, a site left, and men and women were scanned. Everyone less both was that site's
allele counts, with no hold. A site that joined was exposed likewise.

**Cause.** Women passed as the exact combination of everyone less men. Nobody counted the people of a former site, and
today's built-in column of everyone was a term although it had passed no pair check. A combination with a scan from
before a site joined was taken for one of privacy groups.

**Fix.** An exact combination excuses nothing if a term has the people of one or two former sites. After one or two
sites have left or joined, the built-in column excuses nothing either, until the new sites have accepted a rebuild or
for good if sites have left. A scan of the whole consortium counts as being on today's sites, as in the pair check.

**Cost.** The last stratum is held until a scan of the whole has been approved, or a new site has accepted a rebuild. An
approval of the stratum also releases it, and does not ask the new site.

**Test.** `strata_may_not_leave_a_site_that_has_left_until_their_whole_is_approved` and the test after it, in
`crates/disclosure/tests/checks/changes.rs`.
