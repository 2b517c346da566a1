# A restored site with a new name analysed somebody who had withdrawn

**Status.** Fixed.

**Found by.** An outside test of the fix that [keeps withdrawals in the ledger](old-disk-forgets-withdrawal.md).

**How it showed.** A site lost its machine after a withdrawal, and joined again from its backup, with its key and under
another name. The next scans had the person again, and the site logged nothing.

**Cause.** The coordinator showed a site only the parts of the ledger's copy that it had sent under its present name.

**Fix.** Each part begins with a label that is derived from the site's long-term secret, like the key that opens it. A
site gives its label when it connects, and is shown every part that has it. We did not follow the site's public key
through the charter's editions, since a site can rotate that key while it is not a member.

**Cost.** One more message and one more line in the audit log for each connection, and 32 bytes for each part. A
coordinator can tell that a new name is a former site, even if its public key is new.

**Test.**
`tests/disclosure/test_kept_records.py::test_a_restored_site_obeys_the_withdrawals_that_it_had_under_another_name`.
