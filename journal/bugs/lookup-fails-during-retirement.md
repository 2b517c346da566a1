# Look-ups fail while scans are being retired

**Status.** Fixed.

**Found by.** An outside record of requests under load.

**How it showed.** Nine of 15 failed during the retirement of one study.

**Cause.** Retired scans were left out only at the start.

**Fix.** After a refusal the command lists the scans again, and leaves out the newly retired ones with its usual notice.

**Test.** `test_a_look_up_leaves_out_a_scan_that_is_retired_meanwhile`.
