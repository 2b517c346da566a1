# A site whose first message is a disk error still counts as a keeper

**Status.** Fixed.

**Found by.** The suite, once.

**How it showed.** `doctor` named the site's dead disk for five minutes, but still counted its copies.

**Cause.** By reading, such an error can overtake the link's first message, and that path did not tell the keepers. This cause was not proved.

**Fix.** That path tells them too, unless the site has a working link.

**Test.** `test_doctor_learns_of_a_disk_that_dies_under_an_idle_site` met it. No test forces it.
