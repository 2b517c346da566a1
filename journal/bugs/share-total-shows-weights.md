# The share check's total could show each site's rounded weight

**Status.** Fixed.

**Found by.** A review of the privacy bugs, in a model.

**How it showed.** The total gave all of six sites' rounded weights in 100 of 100 simulated trials. It has not been shown on the real program.

**Cause.** Each weight is a power of 1.2, and their total is exact, so only one set of powers adds up to it. The total does not say which site has which, but their sizes suggest that.
Under about six cases, neighbouring counts round to different powers.

**Fix.** Each site takes a secret part of up to a half off its weight before adding it. A sum is added again with less blur only while some site cannot tell its share, so the verdicts are as before.
That holds for admissions, offsets and batches, which need the total only as a scale. A secret grid for each site was not built, since verdicts would then depend on secrets.

The exact total is still opened if a share is within 0.2% of a limit, or a group's within 2% in a batch. A plan's own totals are [another matter](total-weight-shows-cases.md).

**Cost.** One more round for each comparison, and two for each further stage. No row is withheld.

**Test.** `shares_are_exact_although_the_total_is_hardly_ever` in `crates/core`.
