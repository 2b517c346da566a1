# Readers could not follow keys that were rotated while gateways were stopped

**Status.** Fixed.

**Found by.** An outside test of a consortium's life cycle.

**How it showed.** Two of three sites rotated while stopped. Exports then failed for everyone with an earlier charter, for good.

**Cause.** Readers count the old keys' endorsements, and only a running gateway endorsed.

**Fix.** `key rotate` puts the old key's signature on the new key in the new file. The node publishes it, and readers count the new key in
place of the old. Signatures that 0.2.0 never made cannot be recovered, so readers of such a rotation need the newer charter.

**Cost.** A rotated key's file has a third line, which 0.2.0 cannot read. A rotation adds up to two endorsements.

**Test.** `test_readers_follow_keys_that_were_rotated_while_the_sites_were_stopped` in `tests/operating/test_charter_history.py`.
