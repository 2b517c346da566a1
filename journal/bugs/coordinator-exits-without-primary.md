# A coordinator exits if the replicated ledger has no primary within a minute of its start

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After a power cut, the coordinator started 75 s before the ledger's members. It exited with an error, and stayed down.
The unit in `deploy/systemd` starts it again.

**Cause.** A coordinator waits only a minute for a primary when it opens the ledger, so that a wrong URL gives an error. After a power cut, the ledger
waits for all three members, which can take longer.

**Fix.** A coordinator with several hosts now waits for as long as it takes, and logs the cause every minute. Other commands still give up. With one host it
still exits at once, since that is more often a wrong URL, and the unit starts it again.

**Test.** `a_coordinator_waits_for_a_primary_after_a_command_has_given_up` in `crates/ledger`, in virtual time.
