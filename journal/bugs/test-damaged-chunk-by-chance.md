# A test damaged a chunk that its scan needed

**Status.** Fixed.

**Found by.** CI, in which it was the only failure.

**How it showed.** `test_a_check_that_cannot_be_made_does_not_hold_the_scan_up` failed: its scan of chromosome 1 ended as incomplete, because a site
could not read chunk 1.

**Cause.** The test overwrote an eighth of a store's file near its end, and assumed that the last chromosomes lay there. An import writes
its chunks in the order in which its threads finish. On a busy machine, chromosome 1 lay in that part in 11 of 150 imports. The site was
right to decline.

**Fix.** The test imports that store on one thread, which wrote the chunks in order in 150 of 150 imports. Its damage and its assertion are
unchanged. The other tests that damage a store do not depend on which chunk they hit.

**Cost.** None.

**Test.** The same test.
