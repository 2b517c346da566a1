# A site that imputes is told to run `cofit import`, which fails there

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** With a renamed array and the old one deleted, every freeze was declined. After an upgrade without `sex`, nothing named that setting.

**Cause.** `cofit import` needed `[genotypes]`, and `doctor` checked only the arrays of 0.1.0.

**Fix.** At such a site, `cofit import` gives up the absent array, and the next start imputes. `doctor` checks the array of any earlier release's store.

**Test.** `a_start_replaces_a_store_whose_absent_files_were_given_up` in `crates/site`.
