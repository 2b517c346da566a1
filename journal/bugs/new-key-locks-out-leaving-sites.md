# A coordinator's new key can lock out the sites that are leaving

**Status.** Fixed.

**Found by.** The simulation, with seed 701605.

**How it showed.** Four of seven sites were removed while the ledger's disk was full, and the coordinator then rotated its key. The next freeze never ended.

**Cause.** The switch of keys waits only for the sites that stay. Those that leave are shown no edition after their removal, so they refuse the
new key, yet the removal needs their votes.

**Fix.** A coordinator keeps its old key while a removed site is still a voter, or may be. Showing the leaving sites the newest charter would not do,
since their operators would have to accept it. Waiting for the rotation's own edition to be published would keep a standby waiting for ever, since that reads no log.
A revoked key is still dropped at once, and the leaving sites must then be given the newest charter. No safe way around that is known: if most sites leave,
those that stay are too few to vouch for the new key. An approver's signature would let a revoked approver take over a site
from any machine at the coordinator's address. So a freeze ends with that cause and its remedy, and `doctor` gives them at both ends.

**Test.** `test_a_coordinator_keeps_its_key_until_a_removal_of_sites_is_published` in `tests/operating/test_doctor_of_editions.py`, and the seed.
For a revoked key, `test_leaving_sites_that_lack_the_coordinators_new_key_are_named`.
