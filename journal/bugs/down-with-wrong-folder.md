# `ledger.sh down` succeeded with a wrong `--dir`

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** It exited 0 in silence, as did `stop` and `kill`, and the members ran on.

**Cause.** Only the other commands checked that the folder has a ledger.

**Fix.** These fail too, and say that nothing was stopped. So do `stop` and `kill` of a member that is on another host, as a second test asked.

**Cost.** A script that stops a ledger which was never made now sees a failure.

**Test.** `test_a_folder_without_a_ledger_is_not_reported_as_stopped` and `test_a_member_on_another_host_is_not_reported_as_stopped` in `tests/faults/test_ledger_script.py`.
