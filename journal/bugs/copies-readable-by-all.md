# Every user of a site's machine can read cofit's copies of the records

**Status.** Fixed.

**Found by.** A review of the defaults.

**How it showed.** Under the usual umask, the store, the sample ids and the traits' values had mode 644, even if their sources had 600. So had the ledger, its backups, and a local cluster's settings with a database's password. `doctor` passed.

**Cause.** Only the systemd units set a umask.

**Fix.** [The folders are closed](../private-folders.md) at each start, and a node creates nothing that others can read.

**Cost.** Workers that run as another user need `worker_group`.

**Test.** `tests/operating/test_private_folders.py`.
