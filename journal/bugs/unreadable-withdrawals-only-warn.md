# A site that could not decrypt its withdrawals only warned

**Status.** Fixed.

**Found by.** A review of what the ledger's copies give up.

**How it showed.** A site was restored from an old disk, and its key was replaced. It logged a warning, and analysed somebody who had withdrawn.

**Cause.** The gateway skipped the parts of the ledger's copy that it could not open.

**Fix.** The site declines until its operator has run `cofit withdrawals confirm-list`. That names the unreadable parts by their digests, so a later loss asks again.
`cofit doctor` reports the wait.

**Cost.** One more command after a key is replaced, at a site that has had withdrawals.

**Test.** `test_a_site_that_cannot_read_its_withdrawals_waits_until_the_list_is_confirmed` in `tests/disclosure/test_renamed_sites.py`.
