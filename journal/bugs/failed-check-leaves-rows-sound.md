# Rows that a check has found wrong still export as sound

**Status.** Open.

**Found by.** An outside test of the known issues.

**How it showed.** The checks after a scan named a site whose cases and controls were exchanged. The scan was complete all the same, and its rows were exported with the status `OK`.
Extreme inflation, a site's own components under another name, a swamped pool, and a conditioning variant that one site has set aside also get only a notice.

**Cause.** These checks run after the rows are published, and their only output is a notice. No reader of rows looks at it.

**Fix.** None has been tried in the program. A failed check should stop exports, reports and combinations until the site has confirmed its data or the analyst asks for those rows by name. Backups, retirement and `verify` must never wait for it.

## Known issue: Wrong answers, rank 10

**A scan in which the sites' checks have found exchanged cases, shuffled people or swapped alleles is still complete, and its wrong rows have the status `OK`.** Only a notice says so, and exports, reports and `meta` use the rows.

**Meanwhile.** Read every scan's notices before you use its rows.

**Shown by.** `test_rows_that_a_check_found_wrong_are_not_exported_as_sound`
