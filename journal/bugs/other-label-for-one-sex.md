# A site with another label for women gives wrong rows

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** One site of six coded women as 0, and the others as 2. Men were 1 everywhere. With `--covar sex`, all 960 rows were off, by up to 0.28, with 55 false hits on X and no notice.
There was none either if exactly half of the sites had the codes reversed.

**Cause.** The sites voted on each label alone. Only the odd site voted on 0, and only the others on 2, so nobody was outvoted. Nor did a tie outvote anybody.

**Fix.** From the same totals, a site now also sees which label each sex has elsewhere. It is named if another coding is at least as common as its own.
An outside test found that the first fix accused a cohort of mostly women and one of mostly men, whose 0 for an unknown sex tied. A tie now counts only where the labels stand for both sexes, and never for a 0 beside a 2.

That named the site only after the rows, which stayed wrong. The vote now belongs to [the comparison of columns](../comparing-columns.md), and stops the scan.

**Cost.** A tie names the sound sites too, which then confirm once.

**Test.** `tests/e2e/test_differing_columns.py`, and the tests in `crates/qc/src/sex.rs`.
