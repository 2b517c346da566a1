# Some studies and reports do not go on after an outage

**Status.** Open.

**Found by.** An outside test of studies under faults.

**How it showed.** A study with `--on-site-loss reduce` stayed at 477 of 600 rows after its site was back. Of 200 scans that a restarting gateway had stopped, 6 to 77 stayed `incomplete`.
Sixteen conditional scans of `study report --stepwise` stayed so through `study resume` and a repeat, and their messages spread `traits.tsv` over further lines.
`study report` gave up five seconds into a restart of the coordinator. A reduced scan could not be finished once its request had expired.

**Cause.** `awaits_absent_site` requires `refuse`, and reads waits that are recorded a second late. A search does not resume its own steps, which belong to no study. `follow` shortens the client's time for retries, and never restores it.

**Fix.** None has been tried in the program. A scan's end should record its cause, and every study that an absence stopped should be resumed.

## Known issue: Hangs and dead ends, rank 14

**A study does not always go on by itself when an absent site returns.** It stays `incomplete` with `--on-site-loss reduce`, and some scans do after a gateway kept restarting. The steps of a search for signals never go on.

**Meanwhile.** Run `cofit study resume`, and `cofit scan resume` for each step.

**Shown by.** `test_a_reduced_study_goes_on_when_its_site_returns`

## Known issue: Hangs and dead ends, rank 45

**`study report` gives up after five seconds without a coordinator.**

**Meanwhile.** Repeat the command.

**Shown by.** none yet
