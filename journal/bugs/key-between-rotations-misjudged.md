# After a lost or revoked key, a second rotation can misjudge the key in between

**Status.** Open for the sound key. The mistaken one is fixed, in the file of a coordinator that serves.

**Found by.** Going through the variations of [two](revocation-revives-mistaken-key.md) [fixes](key-in-use-taken-for-abandoned.md).

**How it showed.** If a lost key is replaced and revoked, and the replacement is then corrected, the mistaken key connects until the right one is in use or it is revoked.
By the code, the reverse happens too. A member that has missed a sound key's endorsement refuses it in the next rotation if `key new` made it and the key before is still listed,
or if the key before was revoked during that rotation. That ends when a connected member passes the endorsement on.

**Cause.** The editions of a correction and of a second rotation are the same. Only the earlier key's signature tells them apart, and a lost or revoked key gives none that counts.

**Fix.** `charter rotate` revokes the key that it replaces, if that has endorsed nothing and its predecessor is revoked. It does so only in a file that a running coordinator follows,
since only that has every endorsement. In any other copy a sound key looks the same, and revoking it would cut its site off and void the freeze. Judging the editions alone lost for the same reason.
A first version trusted the coordinator from its start. An outside test restored one from a backup, rotated before any site had connected, and so revoked a key in use. The coordinator must now have read the sites' log.

For the sound key, only the next key's holder could vouch. `key rotate` could have it sign its predecessor, but that needs a new kind of signature, which the node would have to find
before the new key is installed and carry through every exchange. That was not tried.

**Cost.** A key that first connects within 0.2 s of its next rotation, or only to a coordinator that is cut off from this one, is revoked too. The command says so.

**Test.** `test_a_correction_ends_the_mistaken_replacement_of_a_revoked_key` and `test_a_revoked_keys_replacement_that_is_in_use_outlasts_the_next_rotation` in `tests/operating/test_second_rotations.py`.
`test_a_lost_keys_replacement_connects_although_its_endorsement_was_missed` is expected to fail.

## Known issue: Access and keys, rank 30

**After a lost or revoked key, a second rotation can misjudge the key in between, unless it is made in the file of a coordinator that serves.** A mistaken key can then work until the right one is in use, and a sound one can be refused by a member that has missed its endorsement.

**Meanwhile.** Rotate while the coordinator serves results. Install a refused node's newest key, and restart it.

**Shown by.** `test_a_lost_keys_replacement_connects_although_its_endorsement_was_missed`
