# A key that had been replaced still approved scans

**Status.** Fixed.

**Found by.** An outside test of access.

**How it showed.** An analyst who had the approver's old key signed an approval of their own scan, and sent it over
their own link. The coordinator and all sites accepted it.

**Cause.** Signatures were checked against former keys too, so that a rotation would not stop running scans. Approvals,
rebuilds and accepted losses did not have to be signed with the link's key, as other requests did.

**Fix.** A request needs a current key when it is first accepted, and a former key is enough from then on. A coordinator
checks that in one place for every signed request. Sites require a current key for a rebuild, a freeze and a list of
traits. The coordinator shows them each approval at once, and they note it if its key is current. An admission honours
an approval only if one of its sites has such a note, or finds the key still current.

**Cost.** The protocol has a new message, and an admission of approved scans takes one more round. An approval lapses if
its key is replaced before any of the scan's sites has seen it. Sites still accept a scan under a former key from a
dishonest coordinator, since they do not see queued scans; revoking the key stops that.

**Test.** `testing/attacks/tests/protocol/former_keys.rs`.
