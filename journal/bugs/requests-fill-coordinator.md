# Stored requests can fill a coordinator's memory

**Status.** Fixed.

**Found by.** An outside test of hostile requests.

**How it showed.** Long filters took 15 times the limit, and padding from a changed client had no limit. Once cancels were shown
to the sites on every new link, such requests also ended every site's link after each restart of the coordinator.

**Cause.** A request's size counted only its columns' names. Nothing counted, signed or refused the field that holds the bytes of
release 0.1.0. Each cancel was sent with its scan's whole request, and all of them at once. A link also read 16 MiB ahead, whatever its budget.

**Fix.** A request's size is measured by decoding the whole of it. A coordinator takes no request that has the earlier bytes, reads the
ledger's events in pages, and drops padding as it reads. A cancel travels with only the digest and the signature of its scan's request, and
the next waits while the link has a backlog. A link reads ahead at most an eighth of its budget.

A signature without its value does not show what kind of value was signed, so an analyst can have a cancel noted under any digest. A
site therefore no longer takes any note for an accepted approval, but only an empty one.

**Cost.** One message has changed. Long requests that a ledger already holds stay in memory, and their analyst can submit no more until
the limit is above them. A padded scan that was left queued now runs.

**Test.** `test_an_analysts_stored_requests_stay_near_the_memory_limit` and
`test_cancelled_requests_beyond_the_limit_do_not_cut_the_sites_off` in `tests/e2e/test_memory_limits.py`, and
`testing/attacks/tests/protocol/padding.rs`.
