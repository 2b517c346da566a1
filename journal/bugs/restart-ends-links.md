# A restart ends sign-in links

**Status.** Fixed.

**Found by.** An outside test of the web page.

**How it showed.** A link that was printed before a restart showed the help for signing in, although its ten minutes had not passed.

**Cause.** A link works once, so the coordinator must remember it, and does so only in memory.

**Fix.** Each unopened link is a file in the index folder, which signing in deletes. Its name is the token's hash, and its text is authenticated like a session, so access to the folder gives no link.
If the disk cannot take the file, the link is kept in memory as before, so signing in works on a full disk.

The file was at first written on a thread of the runtime. With one thread and a hung disk, one `cofit web` stopped the whole coordinator. The indexer's look at the folder did the same without any request,
and signing in made the folder on such a thread. All three now run among the page's four blocking tasks.

**Cost.** One small file for each unopened link. `cofit web` waits while the index's disk hangs, as signing in does. A link ends if the coordinator switches keys, as sessions do.

**Test.** `tests/e2e/test_sign_in.py`, `tests/faults/test_hung_web_index.py`, and `a_link_works_once_and_briefly_after_a_restart_and_also_without_a_disk` in `crates/web`.
