# A charter of 0.1.0 with two sites did not load

**Status.** Fixed.

**Found by.** An outside test of a consortium's life cycle.

**How it showed.** After the upgrade every command said that the charter was not valid.

**Cause.** It was given the policy `standard` because one rule was on, and two sites can only have `none`.

**Fix.** It gets `none`, which its members [must confirm](two-sites-lose-checks-unasked.md) before they scan.

**Cost.** Such a consortium loses the checks on differences and leverage, which no policy offers to two sites. The guide says so.

**Test.** `test_two_sites_scan_without_checks_only_once_they_have_chosen_to` in `tests/upgrade/test_edited_charters.py`.
