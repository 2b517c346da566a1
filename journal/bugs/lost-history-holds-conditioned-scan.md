# After a lost history, a sound conditioned scan is held

**Status.** Fixed.

**Found by.** An outside test of faults.

**How it showed.** One trait was scanned given two variants, and a site then lost its `history_dir`. Another trait, given the first variant alone, was held by the pair check.
The site's log said that its files no longer gave the values, although none had changed.

**Cause.** An admission read only its own scans' conditioning variants. Without the second variant, the site could compute neither column of dosages of the earlier scan.

**Fix.** Before the checks, a site finds the earlier scans that use genotypes and have lost values. It reads their variants, for eight scans at a time, and stores their columns again.
It takes principal components only if it has them, since computing them can take hours, and a scan that uses them has waited for that already.

Keeping just the variants that the job had read would have mended this case. But `strict` compares a scan with every earlier column, and a separation can make who is analysed depend on all the variants.

**Cost.** If the history has such scans, each admission hashes the sample ids once more. Values that edited files no longer give are tried again in each admission, until a rebuild. Neither was timed.

**Test.** `tests/disclosure/test_lost_values.py`.
