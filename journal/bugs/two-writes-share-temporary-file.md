# A sound site said that its disk was full when a coordinator died

**Status.** Fixed.

**Found by.** An outside test of the core, under load.

**How it showed.** When one of two coordinators was killed, a gateway logged "cannot write in ...: No such file or directory; free disk space there", and
closed its link to the other, which restarted every job. With an `fsync` of 0.3 s it happened in 3 of 10 kills.

**Cause.** A link that ended gave up the lock on the site's ledger position, although its write went on. The other link's write then used the
same temporary file. So one of them failed, and the other could rename a file that was not yet on the disk.

**Fix.** Threads that replace the same file take turns, which covers every record that a node writes in this way. The write of a position also
keeps its lock until it ends, so that it cannot replace a newer one.

**Cost.** A write waits for an earlier write of the same file.

**Test.** `threads_that_write_one_file_take_turns` in `crates/core`. The order of two positions has no test of its own.
