# A key in use was taken for an abandoned one

**Status.** Fixed.

**Found by.** An outside test of [an earlier fix](retired-keys-linger.md).

**How it showed.** During a second rotation, a coordinator that was restored from a file without endorsements refused every site, and a new analyst refused the coordinator.
A site that had switched keys while the coordinator was down was refused after its next rotation.

**Cause.** A replaced key with no known endorsement counted as abandoned, and the endorsement that it then showed was dropped for that reason.

**Fix.** The endorsement is taken if the retiring key has named that key as its successor, and has not itself endorsed the successor's replacement. A starting node and the doctor
judge their own key in the same way.

**Cost.** A mistaken key that `key rotate` made from the node's own can put itself in use until the node has accepted the correction. A key with no usable predecessor
[has no such proof](key-between-rotations-misjudged.md).

**Test.** `tests/operating/test_second_rotations.py`, and `a_key_proves_that_it_is_in_use_unless_the_one_before_endorsed_its_replacement` in `crates/protocol`.
