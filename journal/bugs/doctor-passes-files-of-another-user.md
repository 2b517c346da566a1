# `doctor` passed a node whose files root had put back

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Root restored the ledger into the coordinator's folder, or put back a site's `checks`, `audit` or `columns`. Nothing was served, or every scan
waited, and `cofit doctor` exited 0 as the node's user.

**Cause.** It tried only the top folders, `consent` and `inputs`.

**Fix.** It checks the permissions of the embedded ledger's files, and of each folder that a gateway writes, with all that is in it. Of the audit log it checks
only the folder, the day's file, the newest file and `audit.end`, since older ones may be archived. A second test found that the last two had been left out,
and that it failed a working site for `requests`. That folder and `logged-approvals` now draw only a warning. It names the `chown` that helps. A restore still leaves its files to whoever ran it.

**Cost.** `doctor` lists those folders.

**Test.** `test_what_another_user_has_put_back` and `test_only_what_stops_a_gateway_is_a_failure` in `tests/operating/test_doctor.py`.
