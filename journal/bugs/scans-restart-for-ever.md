# A small `peer_memory_mb` or a saturated link restarts scans for ever

**Status.** Fixed.

**Found by.** A review of the documents against the promises.

**How it showed.** Scans went through epoch after epoch, and published nothing. Their status said only that a gateway kept reconnecting.

**Cause.** The same work was tried again after a link had exceeded its budget, and the coordinator never heard why a gateway had left.
After a write timed out, the scans' scheduler ended with them, and the next one began with a full window. From reading the code, a
batch of a logistic model with over 360 columns could also need a round that no link accepts.

**Fix.** A gateway reports on its next link that it ran out of memory, and the coordinator notes its own limit likewise. A job that
meets this twice counts as declined. Its scans then say whose `peer_memory_mb` is too small, pause between attempts, try one batch alone,
and end at their site timeout if even that does not fit. After a write of rows has failed, the window starts at two jobs and grows back
over a minute, also in a new scheduler. A job takes only as many variants as fit in a round of 128 MiB.

**Cost.** There is one new message. Scans run more slowly for up to a minute after a failed write, which was not measured. A limit that
is too small at the coordinator still counts against the site's timeout.

**Test.** `tests/e2e/test_memory_limits.py::test_a_scan_that_does_not_fit_says_so_and_runs_once_the_limit_is_raised`. The narrow window
and the divided batch have only unit tests, in `crates/coordinator/src/scan/group`. Neither was tried on a saturated link or with such a model.
