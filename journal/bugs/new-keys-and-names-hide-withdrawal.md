# Three sites with new keys and new names let a one-person difference through

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** Four sites scanned height under `standard`. One person withdrew at the fourth, and the repeat was held. The other three then each
replaced their key and were renamed, with a freeze after each change. The repeat completed with one person fewer, although nobody had approved it or consented to a rebuild.
It stays held if the sites keep their names, or if each consents to a rebuild after its change.

**Cause.** This is inferred. A site finds its part of the history by its key or else by its name. With both changed, it looks like one site that left and
one that joined, and [three former sites hide each other](former-site-exposed.md), although the same people are still there. When just one site does both,
a repeat needs an approval even after a consented rebuild.

**Fix.** None yet, and none has been tried. The charter's editions link the old site to the new one, through the new key under the old name. The checks should follow that link.

**Cost.** None so far, since nothing has changed.

**Test.** `test_a_withdrawal_holds_a_repeat_after_three_sites_get_new_keys_and_names` in `tests/known_issues/test_renamed_sites.py` is expected to fail.
