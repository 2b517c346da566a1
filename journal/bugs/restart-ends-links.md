# A restart ends sign-in links

**Status.** Open.

**Found by.** An outside test of the web page.

**How it showed.** A link that was printed before a restart showed the help for signing in, although its ten minutes had not passed.

**Cause.** A link works once, so the coordinator must remember it, and does so only in memory.

**Fix.** None yet. Files in the index folder would do, but signing in would then fail on a full disk, when the page is needed most.

**Test.** `test_a_sign_in_link_outlasts_a_restart` is expected to fail.
