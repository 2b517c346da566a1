# `cofit traits` takes a site for hung while it parses a large file

**Status.** Fixed.

**Found by.** An outside test of the limits, with a million people and 1,200 endpoints at one site.

**How it showed.** The command failed after 30 s whenever the gateway had dropped its idle table.

**Cause.** The gateway parsed the file before [its heartbeats](traits-of-wide-file.md) began. Heartbeats could not cover the parse, since they
would then have covered a read that hangs too.

**Fix.** A long read or count is reported as a computation while its thread's processor time rises, and as overdue otherwise.
Scans get the same reports. The heartbeats are gone, so a list can also be replayed. Without `/proc`, every long read counts as overdue.

**Cost.** The gateway reads one small file twice a second for each long read.

**Test.** `a_long_read_is_hung_only_while_its_thread_does_not_compute` in `crates/site`, and
`a_site_that_stays_away_or_silent_ends_a_request_and_one_that_computes_does_not` in `crates/coordinator`.
