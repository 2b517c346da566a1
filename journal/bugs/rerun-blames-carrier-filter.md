# A reduced rerun blames the carrier filter for a dominated variant

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A rerun on one group left out ten variants with a frequency of 0.3, and said that those sites had too few carriers.
In fact [one site had nearly all their calls](row-dominated-where-sites-lack-variant.md).

**Cause.** The message was older than that rule.

**Fix.** It names both causes. The coordinator is not told which applies, and the remedy for both is to resume the scan on all sites.

**Cost.** None.

**Test.** `test_a_rerun_says_that_one_site_may_have_nearly_all_the_calls` in `tests/disclosure/test_one_site.py`.
