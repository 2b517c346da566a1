# A plan published a total of the secure sum as it was

**Status.** Fixed. No release had it.

**Found by.** The search for private data in a recorded run, which failed once plans had versions of their columns.

**Cause.** A version was the plain sum of the sites' keyed digests. It says nothing about the data, but the coordinator so had one word both with and without its mask.

**Fix.** The plan has a hash of that sum.

**Cost.** None.

**Test.** `nothing_private_leaves_a_site_and_every_planted_leak_is_found`.
