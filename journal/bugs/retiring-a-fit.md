# Retiring a fit accuses the coordinator

**Status.** Fixed.

**Found by.** An outside test of the web page and its commands.

**How it showed.** `cofit ledger retire` said that the coordinator's answer could not be trusted.

**Cause.** A scan without variants got an empty list of bodies, which the client took for a scan that lacks rows.

**Fix.** The coordinator says that such a scan has no rows to retire.

**Test.** `test_nothing_is_deleted_without_an_approver_and_two_sound_archives`.
