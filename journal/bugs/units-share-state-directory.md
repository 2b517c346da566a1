# A worker's unit can take the gateway's folder

**Status.** Fixed.

**Found by.** An outside test of what cofit depends on. It was only read, and no real systemd was tried.

**How it showed.** By systemd's manual, starting the worker under another `User=` would give that user all of `/var/lib/cofit`, with the site's key and traits.

**Cause.** All four units had `StateDirectory=cofit`, whose owner systemd changes at each start.

**Fix.** The units have `ReadWritePaths` instead, which changes no owner. Their README gives another user's worker a folder of its own. A `StateDirectory` for the worker was rejected, since existing workers have their settings and their store in the shared folder.

**Cost.** None.

**Test.** `test_no_unit_gives_the_shared_folder_to_its_own_user` in `tests/operating/test_deploy.py`.
