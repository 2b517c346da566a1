# A study's dry run admits rows that are then held

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A study had women, and two rows that each left out a few of them. The dry run held only the second row, and the sites then held the third too. In 48 random studies, 13 of 116 holds were missed.

**Cause.** A row after a held one can be deferred to another job. That job lacked the admitted dry runs, which leave no history. Reading the code showed a second
difference: a dry run's conditioning variants never counted for later rows, so a near copy of one was admitted and then refused.

**Fix.** The job of a study's dry run checks its deferred rows again by itself, behind the admitted ones and without those that have dropped out. That is the order in
which the study's scans enter the history. One function now says whether dry runs count for each other, for columns and for conditioning variants alike. The variants are
compared only among everyone, which one dry run that names both could already ask for.

The coordinator could have repeated the admitted rows in the next job. But it would have to find them again after a restart, and tell them from an older dry run of the same file.

**Cost.** The admitted rows are checked once more for each further pass, in place of a further job. Rows with different `--sites`, or beyond a job's size, are still not compared, as the manual says.

**Test.** `tests/disclosure/test_dry_runs.py`, and `the_dry_run_of_a_random_study_foretells_every_verdict` in `crates/disclosure`, which runs 48 studies both ways.
