# A replaced key could work for longer than it should

**Status.** Fixed.

**Found by.** A review of this release's fixes.

**How it showed.** A custodian with no route to a coordinator serves it, and the key of a mistaken rotation works until the right one is in
use. A gateway that has lost both `state_dir` and `history_dir` trusts a coordinator's retired key until it reaches the new one, unless
the charter has revoked that key.

**Cause.** The custodian hears of editions only from coordinators, and nothing shows that a mistaken key was never installed.

**Fix.** Sites that impute keep the custodian up to date in [exchanges](restored-coordinator-refuses-sites.md). A key that is replaced before it has endorsed anything is abandoned
at once, and what it signs afterwards is ignored unless a member passes it on. A gateway without either folder has lost its only record of a coordinator's switch, so only a revocation helps there.

**Cost.** Once the charter has been amended, an imputing gateway asks the custodian every 30 s. The rule at first [refused keys that were in use](key-in-use-taken-for-abandoned.md),
and [a revocation undid it](revocation-revives-mistaken-key.md).

**Test.** `test_the_key_of_a_corrected_rotation_opens_no_connection`, `test_a_custodian_with_no_route_to_a_coordinator_refuses_a_retired_key`,
and `an_abandoned_key_cannot_put_itself_in_use` in `crates/protocol`.
