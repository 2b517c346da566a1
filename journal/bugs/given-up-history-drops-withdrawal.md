# Giving up a history of the ledger dropped its withdrawals

**Status.** Fixed.

**Found by.** Two outside tests of the operator's tools.

**How it showed.** Every site went back to a disk from before a withdrawal, and published a second history. The coordinator was restored from a backup that had the withdrawal,
and an approver gave that history up. The next scan had 2,000 people in place of 1,999, and nothing said so.

**Cause.** A site took the ledger's copy of its withdrawals to be whole, even after the ledger had recorded that it lacks published entries.

**Fix.** The coordinator shows every site the hash of each entry that records a loss, whether an approver accepted it or `skip_witnesses` made it possible. It does so at once, without waiting for the entry's publication.
The site declines every job that obeys withdrawals until its operator has run `cofit withdrawals confirm-list`. A confirmation names the hashes that the gateway had noted, so a later loss asks again.
The scan's status, `doctor`, `withdrawals review` and `accept-loss` name that command. `cofit local up` only warns of the wait, as it does of an entry in doubt.

The first fix had the coordinator remember the encrypted withdrawals that it had read, and append them in the same commit as the record of the loss. That missed the sites' log, which `--keep` gives up, a standby's database, and a coordinator that was killed before the commit.
It stays, since it brings back entries that the site's own records may lack too. Fetching the other histories was not tried, because it cannot help when no copy is left.

**Cost.** One command at every site after each recorded loss, also for one that an earlier release recorded. A site that joins later, or that loses `history_dir`, is asked too, since it looks like a site on an old disk.
The rule rests on the operator's word: a list that is confirmed although it lacks somebody has that person analysed. After a refill, a coordinator holds a second copy of the withdrawals, at least 2 KB for each edit of a list.

**Test.** `tests/faults/test_given_up_withdrawals.py`, and `each_loss_in_the_ledger_needs_a_confirmation_even_without_a_list` in `crates/phenotypes`. The tests that run a scan after a loss now confirm the lists when its status asks for that.
