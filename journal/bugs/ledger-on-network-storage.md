# A ledger on a network file system was not refused, and a quota was no full disk

**Status.** Fixed.

**Found by.** A comparison of cofit with the software that it depends on.

**How it showed.** On a computing cluster, the README's `--state cluster` puts the SQLite ledger on NFS or Lustre, which the manual forbade and nothing checked. Under a disk quota, `scan submit` waited a minute and reported "disk I/O error".

**Cause.** SQLite's write-ahead log needs shared memory, which two machines do not have. SQLite reports a full disk only for `ENOSPC`.

**Fix.** A coordinator and `ledger restore` refuse such a directory, by `statfs`. `local up` names a `--ledger` that works, and copies an existing cluster's ledgers there. The upgrade step is a copy of the directory and not a restore, which would leave behind the term, the marks and the databases that were set aside.
A failed write with `EDQUOT` is a full disk.

A site's copy is not refused. It is opened with an exclusive lock and so uses no shared memory, and many sites have no other storage. Two gateways on one `history_dir` are kept apart only if the file system's locks reach both machines. Backups are allowed for the same reason.

**Test.** `tests/operating/test_network_storage.py`, which changes what `statfs` returns. No real network file system was tried.
