# A site with another label for women gives wrong rows

**Status.** Open for the rows. The site is now named.

**Found by.** An outside test of the input files.

**How it showed.** One site of six coded women as 0, and the others as 2. Men were 1 everywhere. With `--covar sex`, all 960 rows were off, by up to 0.28, with 55 false hits on X and no notice.
There was none either if exactly half of the sites had the codes reversed.

**Cause.** The sites voted on each label alone. Only the odd site voted on 0, and only the others on 2, so nobody was outvoted. Nor did a tie outvote anybody.

**Fix.** From the same totals, a site now also sees which label each sex has elsewhere. It is named if another coding is at least as common as its own.
An outside test found that the first fix accused a cohort of mostly women and one of mostly men, whose 0 for an unknown sex tied. A tie now counts only where the labels stand for both sexes, and never for a 0 beside a 2.

**Cost.** Nothing more is opened. A tie names the sound sites too, and the notice comes even if the scan uses only the label on which all agree. As with every check between sites, the rows stay as they are.
Stopping the scan would need the vote before its first row, and a way to run for a sound site that is named by a tie. That has not been tried.

**Test.** `test_a_site_that_has_another_label_for_women_is_named` in `tests/e2e/test_sound_sites.py`, and the tests in `crates/qc/src/sex.rs`. `test_no_estimate_rests_on_another_label_for_women_at_one_site` is expected to fail.

## Known issue: Wrong answers, rank 40

**If one site codes sex differently, as 0 and 1 for 2 and 1, a scan that uses the column publishes wrong rows.** A notice names the site only once the scan has all its rows.

**Meanwhile.** Read a scan's notices before you use it. Correct the column, and scan again.

**Shown by.** `test_no_estimate_rests_on_another_label_for_women_at_one_site`
