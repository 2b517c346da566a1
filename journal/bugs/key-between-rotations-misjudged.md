# After a lost or revoked key, a second rotation can misjudge the key in between

**Status.** Open.

**Found by.** Going through the variations of [two](revocation-revives-mistaken-key.md) [fixes](key-in-use-taken-for-abandoned.md).

**How it showed.** If a lost key is replaced and revoked, and the replacement is then corrected, the mistaken key connects until the right one is in use or it is revoked.
By the code, the reverse happens too. A member that has missed a sound key's endorsement refuses it in the next rotation if `key new` made it and the key before is still listed,
or if the key before was revoked during that rotation. That ends when a connected member passes the endorsement on.

**Cause.** The editions of a correction and of a second rotation are the same. Only the earlier key's signature tells them apart, and a lost or revoked key gives none that counts.

**Fix.** None yet. The edition would have to say that it is a correction.

**Cost.** None so far, since nothing has changed.

**Test.** `test_a_correction_ends_the_mistaken_replacement_of_a_revoked_key`, which is expected to fail.
