# `--by` scans another level than it was given

**Status.** Fixed.

**Found by.** An outside test of strata.

**How it showed.** With the levels 2019.1, 2019.10 and 2019.11 in the dictionary, `--by wave=2019.10,2019.11` scanned the people of 2019.1. `compare` refused the three disjoint levels as overlapping.

**Cause.** `By::from_str` reads a level as a number.

**Fix.** A level keeps its spelling if the sites have it so. A plan records whether every site took the request's labels as they are spelt, and only then do two spellings of one number count as disjoint.
Such a column's version is a digest of its labels, so that a person who moves from 2019.1 to 2019.10 changes it.

**Cost.** One more number for each column in a round of the plan.

**Test.** `tests/e2e/test_stratum_labels.py`.
