# A removal that waited for rows blocked every freeze and amendment

**Status.** Fixed.

**Found by.** It was a known issue of [the keepers](../keepers.md).

**How it showed.** A site was removed while it was away with the only copy of a batch. No freeze could follow, and so no new scan. Later revocations were not published either.

**Cause.** The edition was recorded only once the rows were handed over, since its entry also meant that the site was no longer needed.

**Fix.** The edition is recorded at once, and a later entry releases the site. Until then it may connect, a read of a missing row waits for it, and `cofit doctor` names it.

**Rejected.** The freeze cannot stop waiting altogether, since the manual lets the operator switch the site off after it. So it still waits for a removed site that is connected.

**Cost.** A new kind of event. The disk of a site that was away at the freeze must be kept until `cofit doctor` no longer names it.

**Test.** `tests/faults/test_keepers.py::test_the_remaining_sites_go_on_while_an_absent_one_has_yet_to_hand_over`.
