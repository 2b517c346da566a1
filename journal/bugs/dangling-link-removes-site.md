# `local up` removed a site whose folder was a dangling link

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site's folder was a link whose target was away, as when a disk is not mounted. `cofit local up` amended the charter to remove the site.

**Cause.** Any name that was not a folder counted as a site that had left.

**Fix.** The command stops while a link has a leaving site's name.

**Test.** `test_a_site_whose_folder_is_a_dangling_link_does_not_leave`.
