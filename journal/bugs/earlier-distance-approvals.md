# Approvals of the distance check that 0.2.0 recorded still outlive their data

**Status.** Open.

**Found by.** Reading the code, while fixing [the same for new approvals](distance-approval-outlives-data.md).

**How it showed.** Under `strict`, a column that 0.2.0 admitted by an approval passes the distance check for any
variants, and with any values that a rebuild has accepted.

**Cause.** Release 0.2.0 recorded such a column as needing no votes, as it did a column that was carried over from
0.1.0, or to which sites had consented.

**Fix.** None yet. Distrusting all these records would hold every repeat of such columns.

**Cost.** None.

**Test.** `a_distance_that_an_earlier_release_approved_covers_no_later_values` in
`crates/disclosure/tests/checks/coverage.rs` is expected to fail. It makes the same record under `standard`, so a column
that was admitted before a change to `strict` has this fault too.
