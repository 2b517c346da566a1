# One correction at each of three sites needed no consent

**Status.** Fixed.

**Found by.** An outside test of the guards.

**How it showed.** Three sites each corrected one person's value, and the repeat ran unheld. The changes of `BETA` gave those people's genotypes.

**Cause.** A site cannot count the people in whom an overwritten version differs, and counted ten.

**Fix.** At first such a site counted one, which missed corrections at every site. The new values are now [compared with the stored ones](few-people-in-other-differences.md), for covariates too. A repeat is held until a rebuild if under ten people differ.

**Cost.** None beyond that rebuild.

**Test.** `a_correction_at_each_of_three_sites_needs_a_rebuild` and `corrections_at_every_site_need_a_rebuild_unless_they_are_of_ten_people` in `crates/disclosure`.
