# `meta` is inflated by a file of hits only, and by an effective N under `OBS_CT`

**Status.** Open.

**Found by.** An outside test of [the fix for an unknown share of cases](meta-misjudges-share-of-cases.md), which held in nine of eleven forms of file.

**How it showed.** The other two forms gave too many small p-values. One had an effective sample size in a column named `OBS_CT`, and the other had only a cohort's hits. The rates were not recorded.

**Cause.** It has not been traced.

## Known issue: Wrong answers, rank 54

**`meta` can give false positives at rare variants if an outside file has only its hits, or an effective sample size under the name `OBS_CT`.**

**Meanwhile.** Use a cohort's whole file, with its numbers of cases and controls.

**Shown by.** none
