# Readers cannot follow some changes of the charter

**Status.** A [stated limit](../../docs/limits.md).

**Found by.** A review of this release's fixes.

**How it showed.** Their commands fail if most sites vanish or replace lost keys at once, or rotated while stopped under 0.2.0.

**Cause.** A reader trusts an edition only if half of the sites that it knows have signed it.

**Fix.** None is possible. In each case, most of the keys that the reader knows have signed nothing about the change, and no longer exist. Under 0.2.0, `key rotate` did not have the old key sign the new one,
a stopped gateway endorsed nothing, and the new key's file replaced the old. The secret that both keys share gives only keyed hashes, which a reader cannot check without learning it.
So the reader is shown only what a coordinator with a minority of the sites could make, from keys of its own, and any rule that follows the one follows the other.

The errors used to speak only of altered records. They and `doctor` now say to get the newest charter, and `charter.toml.latest` need not be deleted. [An abandoned branch](reader-stays-on-abandoned-branch.md) was once listed here, but code could lift that.

**Cost.** None.

**Test.** `test_a_reader_is_told_of_sites_that_replace_lost_keys_together`, in place of an expected failure that required the reader to follow.
