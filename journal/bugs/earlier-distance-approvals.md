# Approvals of the distance check that 0.2.0 recorded outlive their data

**Status.** Fixed.

**Found by.** Reading the code, while fixing [the same for new approvals](distance-approval-outlives-data.md).

**How it showed.** Under `strict`, a column that 0.2.0 admitted by an approval passed the distance check for any
variants, and with any values that a rebuild had accepted.

**Cause.** Release 0.2.0 recorded such a column as needing no votes, as it did a column that was carried over from
0.1.0, or admitted under `standard`.

**Fix.** A repeat of a column without recorded votes is tested with its present values, against the columns that came
before that one. If it is far from them, it gets votes like any other. If not, it needs an approval, which is then
recorded with its values and variants. The column's own scan goes on, and so does a difference that sites have consented
to.

**Cost.** A column that was approved under 0.2.0 needs one more approval. A new column that is an exact combination of
such columns still passes.

**Test.** `a_distance_that_an_earlier_release_approved_covers_no_later_values` and the test after it, in
`crates/disclosure/tests/checks/coverage.rs`.
