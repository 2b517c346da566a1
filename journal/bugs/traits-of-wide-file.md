# `cofit traits` always fails for a site with a wide phenotype file

**Status.** Fixed.

**Found by.** An outside test of [the fix for a hung list of traits](traits-hangs.md), which caused it. No release had it.

**How it showed.** With 51,000 people and 2,000 columns at one sound site, every command failed after 30 s, and blamed a
hung read.

**Cause.** A gateway counts every column anew for each list, which takes minutes here, and it sent nothing meanwhile.

**Fix.** Once it has read its files, a gateway counts on another thread, for one list at a time. Until all have finished,
the sites sum how many are still busy every five seconds. A site whose read hangs still sends nothing, and is left out.
The whole request may take 30 minutes instead of two.

**Cost.** A list has at least one more round, which changes the protocol. It is no faster than before: on a busy machine,
900 columns took 139 s, and 2,000 had not finished after 400 s. The time grows with the square of the file's width.

**Test.** The rounds have since been [replaced](traits-takes-large-site-for-hung.md), and that page names the tests.
A file that is wide enough is too slow for CI.
