# A node creates its private folders open

**Status.** Fixed.

**Found by.** Outside tests of operating, and of what cofit depends on.

**How it showed.** A gateway that made its own `state_dir` and `history_dir`, as a standby does, left over twenty files readable, among them the traits' values. Under `worker_group` its primary group could read them, and below a default access control list (ACL) that list's groups could. A store that was imported again under a running gateway opened likewise.

**Cause.** A node closed only the folders that existed, and left the rest to its umask. `worker_group` loosens that, and the kernel ignores it below a default ACL.

**Fix.** [One function](../private-folders.md) creates each private folder, with an explicit mode and without ACLs, at the start and whenever it is missing later. The output of `cofit impute` gets an explicit mode too.

**Cost.** A node looks whether its private folder exists before it makes a folder or replaces a file there.

**Test.** `test_a_gateway_makes_its_folders_closed_whenever_they_are_missing` and `test_a_coordinator_makes_its_ledger_closed_below_a_default_acl` in `tests/operating/test_private_folders.py`.
