# A study's dry run admits rows that are then held

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** A study had women, and two rows that each left out a few of them. The dry run held only the second row, and the sites then held the third too. In 48 random studies, 13 of 116 holds were missed.

**Cause.** By the code, a row after a held one can be put off to another job. That job lacks the admitted dry runs, which leave no history.

**Fix.** None yet. The coordinator could repeat those dry runs in that job.

**Test.** `test_a_studys_dry_run_foretells_the_hold_of_a_row_after_a_held_one` is expected to fail.
