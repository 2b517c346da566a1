# A coordinator's second rotation within 200 ms locked every site out

**Status.** Fixed.

**Found by.** The suite, in which `test_an_analyst_without_endorsements_accepts_the_coordinators_key_in_use` failed once.

**How it showed.** The coordinator switched to its second key, and took an edition with a third 201 ms later. It switched again at once, although no site had accepted that edition, and every site then refused it.

**Cause.** Only an endorsement shows that a key is in use, and a loop made that up to 200 ms after the switch. An edition that came first made the second key look as if it had never been used. This follows from the logs and the code.

**Fix.** The thread that switches the key endorses the newest edition before it reads another.

**Cost.** None.

**Test.** The test above, which meets the race only by chance. No test forces it.
