# A rerun's admission gave a lost site a second timeout

**Status.** Fixed.

**Found by.** The simulation, with seed 9101063.

**How it showed.** A gateway kept restarting, and was lost after the timeout. It rejoined 2 s later and failed again at once. One
scan gave up on it then, but another waited for a second timeout.

**Cause.** That scan's admission on the reduced site set reached the ledger just after the site had rejoined. Any admission counted
as an advance with all the sites that the scan was then running on, so it cleared the lost time of a site that had no part in it.

**Fix.** An admission or a plan is an advance only if its site set includes all the sites that the scan is running on.

**Cost.** None.

**Test.** `an_admission_without_a_site_gives_it_no_new_timeout` in `testing/simulation`.
