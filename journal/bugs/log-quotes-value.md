# A gateway's log can quote a participant's value

**Status.** Fixed.

**Found by.** An outside test of the disclosure checks.

**How it showed.** The log gave a true value beyond the dictionary's range, with its line. A cell with a note put an id there too. Neither left the site.

**Cause.** `Inputs::report_value_problem` logs the message that is meant for the operator's terminal.

**Fix.** The log gives only the file, line and column. `cofit site check` shows the value.

**Test.** `tests/e2e/test_shared_codes.py`, which had required the value in the log.
