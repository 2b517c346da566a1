# The first freeze after an upgrade withheld every pool

**Status.** Fixed. No release had it.

**Found by.** An outside test of the upgrade from 0.5.0, in which the pools with an estimate fell from 70 to none.

**Cause.** That release kept no file of allowed pools, and a site without one took all for changed if it had ever had other genotypes.

**Fix.** Pools count as allowed if the last signed freeze has the same genotypes, and withholds no unit.

**Cost.** None.

**Test.** `test_pools_stay_open_without_their_file_and_close_if_they_change_under_new_ids`.
