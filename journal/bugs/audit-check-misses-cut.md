# `audit check` passes a log that has lost its newest lines

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** An earlier copy of the day's log was put back, which removed a whole scan. The check passed, before and after a restart.

**Cause.** The check ignores `audit.end`, which has the true end, while the log's file exists.

**Fix.** `audit.end` also has the hash of the newest synced line. The check fails unless the log has it, and a starting gateway continues from it, so the gap stays visible. The newest written line would not do, since a power cut can lose that. No message leaves before its line is synced.

**Test.** `the_loss_of_a_synced_line_shows_also_after_a_start` in `crates/site`.
