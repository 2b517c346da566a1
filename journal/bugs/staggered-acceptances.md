# Acceptances on different days did not add up

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** All sites had accepted a rotation and a revocation, yet exports failed and a restored coordinator served the revoked
analyst. A site that accepted first never switched keys.

**Cause.** Only signatures on exactly the same edition were counted, and a site dropped those on editions that it had not accepted.

**Fix.** A signature counts for all earlier editions. A coordinator pools the sites' reports, and a gateway also looks at the chain that it
was shown.

**Cost.** None.

**Test.** `test_acceptances_on_different_days_add_up_and_outlive_a_disk` in `tests/operating/test_charter_history.py`.
