# A gateway's log can quote a participant's value

**Status.** Open.

**Found by.** An outside test of the disclosure checks.

**How it showed.** The log gave a true value beyond the dictionary's range, with its line. A cell with a note put an id there too. Neither left the site.

**Cause.** `Inputs::report_value_problem` logs the message that is meant for the operator's terminal.

**Fix.** None yet. The log should give only the line and column, and leave the value to `doctor`.

**Test.** `test_a_gateways_log_does_not_quote_a_value_that_is_out_of_range` is expected to fail.
