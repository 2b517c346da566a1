# Restarts of sites make a freeze fail

**Status.** Fixed.

**Found by.** An outside test of the limits, with 400,000 variants at four sites.

**How it showed.** With a restart every 2 s, a freeze of 6 s was begun 23 times and resumed never. It failed after 61 s with
"a site was lost during the freeze". Rebuilds and `cofit traits` gave up in the same way.

**Cause.** The coordinator made one attempt, and gave up as soon as a site had no workers. Only the client tried again, from the
start and for a minute. Retrying was not enough: each replay read the whole store again, and so outlasted the next epoch.

**Fix.** Every job for a client retries as a scan's does, and the other sites [keep their tasks](../surviving-tasks.md). A gateway saves
the freeze's summaries, linkage and searches block by block, so its own replay reads no genotypes twice. A request ends only
if a site stays away (25 s, or 10 s for a list), or has not taken the job further for as long as it may be silent.

**Cost.** A freeze names a site that has gone after 25 s, and not at once. Until it ends, a gateway's disk holds about 16 bytes for each
variant, by the sizes of the types.

**Test.** `a_freeze_and_a_list_of_traits_go_on_while_sites_keep_restarting` in `testing/attacks`,
`restarts_end_a_request_only_if_the_site_merely_repeats_its_work` in `crates/coordinator`, and
`a_step_is_computed_once_and_only_the_latest_freeze_has_any` in `crates/site`.
