# The share check's total can show each site's rounded weight

**Status.** Open.

**Found by.** A review of the privacy bugs, in a model.

**How it showed.** The total gave all of six sites' rounded weights in 100 of 100 simulated trials. It has not been shown on the real program.

**Cause.** Each weight is a power of 1.2, and their total is exact, so only one set of powers adds up to it. The total does not say which site has which, but their sizes suggest that.
Under about six cases, neighbouring counts round to different powers.

**Fix.** None yet. The total could be opened in blurred stages, as [each variant's is](../weighing-information.md). Every batch opens the same total, and would need another scale.

**Test.** None.
