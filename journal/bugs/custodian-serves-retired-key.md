# The custodian served a retired or revoked key

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A gateway with an old key downloaded the panel's model, and the site's new key was refused.

**Cause.** The custodian knew only its own file, which got neither editions nor endorsements.

**Fix.** It listens to the coordinators, and follows the sites' endorsements for the keys of the sites that its own file lists.

**Cost.** The custodian needs a route to a coordinator. Without one it logs a warning, and must be sent each edition.

**Test.** `test_the_custodian_follows_the_sites_keys` in `tests/operating/test_charter_history.py`.
