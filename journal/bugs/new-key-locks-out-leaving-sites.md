# A coordinator's new key can lock out the sites that are leaving

**Status.** Fixed.

**Found by.** The simulation, with seed 701605.

**How it showed.** Four of seven sites were removed while the ledger's disk was full, and the coordinator then rotated its key. The next freeze never ended.

**Cause.** The switch of keys waits only for the sites that stay. Those that leave are shown no edition after their removal, so they refuse the
new key, yet the removal needs their votes.

**Fix.** A coordinator keeps its old key while a removed site is still a voter, or may be. Showing the leaving sites the newest charter would not do,
since their operators would have to accept it. Waiting for the rotation's own edition to be published would keep a standby waiting for ever, since that reads no log.

A revoked key is still dropped at once. Refusing or delaying the revocation would leave a stolen key valid, and would not bring back a lost one. But a site that has accepted its removal
runs no jobs, and knows who stays. So it now follows the coordinator's later keys as a reader does, once half of the remaining sites have endorsed them. A first attempt used those keys
only to connect, and the site then refused the coordinator's signatures on the log.

**What no code can lift.** A site that has not accepted its removal is shown an unknown key, and editions that only a minority of the sites that it knows have signed. That minority could make the same bytes
without the consortium, and would get the site's vote on the ledger. An approver's signature would likewise let a revoked approver take over a site from any machine at the coordinator's address.
Such a site must be sent the charter. A freeze ends with that cause and its remedy, and `doctor` gives them at both ends.

**Cost.** A leaving site can read the editions after its removal, if the coordinator's key is in one of them.

**Test.** `test_a_coordinator_keeps_its_key_until_a_removal_of_sites_is_published` in `tests/operating/test_doctor_of_editions.py`, and the seed.
For a revoked key, `test_sites_that_have_accepted_their_removal_follow_the_coordinators_new_key` and `test_leaving_sites_that_lack_the_coordinators_new_key_are_named`.
