# A takeover undid a decision to forget an entry from before the pairing

**Status.** Fixed.

**Found by.** An outside test of the standby gateway.

**How it showed.** An entry had come and gone before the site had a standby, or under 0.5.0. It was forgotten at one gateway, and after a takeover scans had 899 people in place of 900.

**Cause.** The other gateway had [no time for that listing](standby-undoes-forget.md), so no decision covered it.

**Fix.** A remembered entry that has no time, and is not on the list, counts as last listed just before the list's present change time.

**Cost.** A decision from 0.5.0 has no time either, and gets the list's change time at the upgrade. So it also covers a later listing that came and went before the upgrade, if only a gateway that was not serving saw it and that gateway never published it.

**Test.** `a_decision_to_forget_covers_a_listing_from_before_the_pairing` in `crates/phenotypes/tests/standby.rs`.
