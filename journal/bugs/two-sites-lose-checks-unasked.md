# A charter of two sites lost its disclosure checks unasked

**Status.** Fixed.

**Found by.** A review of this release's fixes.

**How it showed.** After the upgrade from 0.1.0, scans ran under the policy `none`, although the charter had rules that were on.

**Cause.** [The fix that let such a charter load](upgrade-of-two-sites.md) chose the only policy that two sites can have.

**Fix.** The charter loads and its results export, but the coordinator and the sites refuse scans until an edition names the policy. That
takes `cofit charter amend --without-checks`, and no other amendment makes the choice in passing.

**Cost.** Such a consortium must amend its charter once before it scans again.

**Test.** `test_two_sites_scan_without_checks_only_once_they_have_chosen_to` in `tests/upgrade/test_edited_charters.py`.
