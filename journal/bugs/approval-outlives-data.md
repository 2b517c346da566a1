# An approval outlived the data that it was given for

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** A trait was approved for a mild outlier. Another site later mistyped a value, and a rebuild accepted
that. The next scan ran without a hold, and gave that person's genotype at 200 of 200 variants.

**Cause.** After a rebuild, a changed column counts as a repeat, and so it inherited the approval. A scan that was
checked again also kept its own approval by its id, whatever its values had become.

**Fix.** Each site compares the column and the analysed people with the digests under which they were approved, and not
with the rebuilt ones. The approval covers the scan only if no site finds a change. A rebuild extends an approval only
to a column that withdrawals alone have changed, and only if the site keeps its smallest and largest value.

**Cost.** A column with an outlier needs a new approval after every correction of it. A rerun on fewer sites whose null
fit leaves out other people is refused if it has an outlier. A rebuild with withdrawals computes each approved scan's
columns three more times, which was not measured. A site's encrypted part of a record has a new list, which is read as
empty in earlier records.

**Test.** `test_an_approved_outlier_covers_no_value_that_a_rebuild_accepts_later` in
`tests/disclosure/test_coverage.py`.
