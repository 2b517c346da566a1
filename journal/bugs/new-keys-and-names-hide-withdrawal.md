# Three sites with new keys and new names let a one-person difference through

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Four sites scanned height under `standard`. One person withdrew at the fourth, and the repeat was held. The other three then each
replaced their key and were renamed, with a freeze after each change. The repeat completed with one person fewer, although nobody had approved it or consented to a rebuild.
It stays held if the sites keep their names, or if each consents to a rebuild after its change.

**Cause.** A site finds its part of the history by its key or else by its name. With both changed, it looks like one site that left and
one that joined, and [three former sites hide each other](former-site-exposed.md), although the same people are still there. When just one site does both,
a repeat needs an approval even after a consented rebuild.

**Fix.** A site follows itself back through the charter's editions, by its keys and otherwise by its name. If its key opens no part of a record,
it takes the name that it had among that record's members. It is then treated like a site that replaced its key and kept its name.
A single amendment that changes both and drops the old key leaves no link, and still reads as one site leaving and another joining.

**Cost.** Such a site declines every scan until it has consented to a rebuild, as it would under its old name.

**Test.** `test_a_withdrawal_holds_a_repeat_after_three_sites_get_new_keys_and_names` in `tests/disclosure/test_renamed_sites.py`.
