# A declining site's timeout stood still while the pass waited for admissions

**Status.** Fixed.

**Found by.** The simulation, with seed 9004720.

**How it showed.** A site declined three scans. Two gave up on it after about 30 s, which was their timeout, and the third
after 42 s.

**Cause.** The third scan had its plan, and the others did not. A new pass waits for scans that are being admitted, so each of
their attempts held back the third's next job. A scan with a plan and no job was taken to be queued behind other scans' batches,
and a queue's time is not charged to a site that declines.

**Fix.** A scan is queued only while some site owes a reply for a batch. Other time between two declines is charged as before,
up to a quarter of the timeout.

**Cost.** A moment between two batches of a true queue, as while the ledger is slow, is now charged too if the site declines
again before the scan has advanced.

**Test.** `a_declining_site_times_out_while_the_pass_waits_for_admissions` in `testing/simulation`.
