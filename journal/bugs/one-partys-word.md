# One party's word was taken in three places

**Status.** Open.

**Found by.** A reading of the journal's lists of what remains.

**How it showed.** An analyst's first polygenic scan fixed the chromosomes' ends for everybody. A coordinator could forge a refusal, and so choose a search's substitute for a lead. A keeper can claim rows that it lacks.

**Cause.** Nothing compared these statements with the variant list, the sites' signed record, or the rows.

**Fix.** The first two are fixed.

- A site that has the variant list's file tells all where the chromosomes end, and a request that says otherwise is refused.
- A refusal that offers a substitute names the sites' record. The command verifies that, and otherwise takes no substitute. Other refusals are still the coordinator's word, but only stop work.

The keeper's claim is not. We built no challenge, because rows are no secret from a keeper: one that forges messages can pass every challenge, and still withhold its copy when it is needed.
Each row has five keepers for that reason, and the threat model assumes that sites run the real program.

**Cost.** The first polygenic scan of a list needs its file at one site. A substitution takes two more requests.

**Test.** `a_first_polygenic_scan_cannot_fix_where_the_chromosomes_end` and `a_coordinator_cannot_choose_the_substitute_for_a_refused_variant` in `testing/attacks`.
`a_keeper_that_only_claims_its_rows_is_not_counted` there is expected to fail.

## Known issue: Access and keys, rank 50

**A keeper that runs a modified program can claim rows that it lacks.**

**Meanwhile.** Back up the ledger.

**Shown by.** `a_keeper_that_only_claims_its_rows_is_not_counted` in `testing/attacks`
