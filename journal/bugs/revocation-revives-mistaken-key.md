# Revoking a lost key brought a mistaken key back

**Status.** Fixed.

**Found by.** An outside test of [an earlier fix](retired-keys-linger.md).

**How it showed.** A site was rotated to a mistaken key and then to the right one. Once its first key was revoked, the mistaken key connected again, and took part in a scan.

**Cause.** The search for the retiring key stopped at the revoked one, and kept the last key that it had passed.

**Fix.** Which key retires is decided by the editions as they were at each rotation. If that key or one after it has been revoked since, none retires.

**Cost.** A member that has missed the endorsement of a sound key in that place [refuses it too](key-between-rotations-misjudged.md).

**Test.** `a_revocation_brings_no_abandoned_key_back` in `crates/protocol`.
