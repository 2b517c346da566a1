# One request key was accepted for two traits at once

**Status.** Fixed. No release had this bug.

**Found by.** An outside test of the fix for [a trait that ran twice](request-key-race-runs-trait-twice.md).

**How it showed.** Two simultaneous commands with one key and different traits both succeeded, in 8 of 30 tries.
Repeating one of them then failed, with the advice to choose a new key.

**Cause.** That fix put the trait into the ledger's key, so the two submissions no longer collided. No single key can
do, since `KEY` must collide with `KEY` for any trait and with `KEY/TRAIT`, while two traits of a list must not.

**Fix.** Submissions whose keys agree up to the first slash take numbered places in the ledger. Each is compared with
all those before its place, and is compared again if it loses that place (`crates/coordinator/src/request_key.rs`).

**Cost.** A coordinator commits submissions one at a time, which was not measured. A request key that was used with a
revoked key may now be used again, and gives a new scan.

**Test.** `tests/e2e/test_request_keys.py::test_one_key_is_not_accepted_for_two_traits_at_once` and
`test_simultaneous_keys_that_only_begin_alike_all_get_their_scans`.
