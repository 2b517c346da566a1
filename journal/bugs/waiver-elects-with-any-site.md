# Under `skip_witnesses`, one lagging site could elect a leader

**Status.** Fixed.

**Found by.** An outside review of the ledger's code.

**How it showed.** In the replication state machines, one of 14 sites was skipped and twelve links dropped. The last site elected alone, and a published entry was cut from seven sound logs. It was not reproduced on real processes. An outside test also found that a site whose disk hung could not be skipped.

**Cause.** Such an election needed only the sites that were linked at that moment. A site that had answered the probe counted as present, even if it never promised.

**Fix.** The election is given the waived sites, and needs all other voters or an ordinary quorum. A site is missing while its last request is unanswered.

**Cost.** A start without some sites waits if another drops out meanwhile.

**Test.** `waiving_one_site_does_not_let_a_lagging_one_elect_alone` in `crates/replication`, and `a_site_whose_disk_is_frozen_can_be_skipped` in `testing/attacks`.
