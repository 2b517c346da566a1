# A scan of an old freeze waited out its timeout

**Status.** Fixed.

**Found by.** A trial of new genotypes under load.

**How it showed.** After a site's new genotypes had been frozen, an earlier scan waited six hours for the old ones.

**Cause.** The site cannot tell whether the change is meant, so it declines as for any fault that its operator can mend.

**Fix.** The coordinator can tell, once the newest freeze pins other genotypes at that site. It then ends the scan at the site's next such decline. A scan that may go on without the site still waits for its timeout.

**Cost.** If the site then puts its old files back after all, the scan has to be resumed.

**Test.** `test_a_scan_of_the_old_freeze_ends_once_there_is_a_new_one`.
