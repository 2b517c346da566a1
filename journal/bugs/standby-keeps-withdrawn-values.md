# A standby gateway kept a withdrawn person's values

**Status.** Fixed.

**Found by.** Two outside tests, of operating and of earlier tests' leads.

**How it showed.** A standby had admitted one scan. After a withdrawal and a rebuild, the person's height was still in its history's values. A standby that had been restarted also kept an ended scan's columns.

**Cause.** A gateway that stands by hears of no rebuild and of no scan's end. Its search for withdrawn people's columns needed the workers' list of samples.

**Fix.** While it stands by, a standby deletes every cache that is declared to hold participants' data. A gateway without workers looks up the kept columns' own ids in the withdrawal list.

**Cost.** After each takeover the standby computes the history's values, its scores and its principal components again, as at its first.

**Test.** `tests/faults/test_standby_decisions.py::test_a_standby_keeps_no_withdrawn_persons_values_and_no_spent_consent`.
