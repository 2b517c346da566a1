# `doctor` passed a node whose files root had put back

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Root restored the ledger into the coordinator's folder, or put back a site's `checks`, `audit` or `columns`. Nothing was served, or every scan
waited, and `cofit doctor` exited 0 as the node's user.

**Cause.** It tried only the top folders, `consent` and `inputs`.

**Fix.** It checks the permissions of the embedded ledger's files, and of each folder that a gateway writes, with all that is in it. Of the audit log it checks
only the folder and the day's file, since older ones may be archived. It names the `chown` that helps. A restore still leaves its files to whoever ran it.

**Cost.** `doctor` lists those folders.

**Test.** `test_what_another_user_has_put_back` in `tests/operating/test_doctor.py`.
