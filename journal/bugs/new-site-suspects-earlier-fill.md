# A site that joins takes every earlier scan for one of release 0.4.0

**Status.** Fixed.

**Found by.** [A trial of a whole paper](../a-paper-from-the-manual.md).

**How it showed.** After a site had joined and another had added a batch with other variants, the rebuild did not release the repeats. They were held for differing from "a scan of release 0.4.0 or earlier", which the consortium had never run.

**Cause.** Each site's private part of a history record says whether its scans [filled missing dosages by site](../site-fill.md), and one site's word that they did not is enough. A site that had no part in a record gets an empty one, in which that flag was false.

**Fix.** The empty part does not claim the earlier fill. The sites that admitted an earlier release's scan still do.

**Cost.** If every one of those sites has left, or lost its key, nobody says so. That was already true where no site had joined.

**Test.** `tests/disclosure/test_joining.py`.
