# An approval released scans of other people

**Status.** Fixed.

**Found by.** A newcomer's trial, and two outside tests of privacy and of upkeep.

**How it showed.** The men's scan was held for an outlier in a registered covariate, and approved. The women's scan,
which was held for another person, then ran too, and recorded no approval.

**Cause.** A repeat of a column inherited the approval of its outliers. A registered covariate's digest covers everyone,
so it is a repeat in every scan, but the outlier check looks at the analysed people. The approval also covered every
column that failed, though the hold named only the first. Under `strict`, the exemption for people who were already far
out did not ask whether the approved scan had analysed them.

**Fix.** An approval covers another scan's outliers only if every site finds the same values, the same analysed people
and the same role (`disclosure/src/checks/coverage.rs`). The scan then names that approval in its status, its provenance
and the audit logs. A hold names every column with an outlier.

**Cost.** Each stratum needs its own approval. A scan with approved outliers always adds those columns and its people to
the history. An approval that 0.2.0 recorded without its scan's people has to be given once more. No round is added, and
the time was not measured.

**Test.** `test_an_approved_outlier_covers_only_the_same_people` in `tests/disclosure/test_coverage.py`, and
`crates/disclosure/tests/checks/coverage.rs`.
