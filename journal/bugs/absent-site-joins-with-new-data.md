# A resumed scan pooled one group's old data with another group's new data

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A scan with `--on-site-loss reduce` began while a site was down, and ended `incomplete`. All sites then refreshed
their files, and the scan was resumed. Its 137 rows on all sites fitted neither the old files nor the new, and `cofit verify` passed.

**Cause.** The group that had been left out had no [pin](rerun-reads-edited-data.md), and read its present files. The other group
preferred its kept copy of the old ones, which gave its pins.

**Fix.** A site uses its kept copy only for a plan whose sites were all in one earlier plan. For any other plan, its present files must
give its pin, so that the rows are those of a scan submitted now. Otherwise it declines and says why. The coordinator asks for such a plan
only if it includes every site that the scan has run on. Without that rule, the site that declined would be lost, and the returning group
would go on alone with its new data. A copy that is left from an unfinished attempt at a site's first plan is no longer used either.

**Cost.** Availability, for a scan that began on fewer sites than it asked for. It stops as `incomplete` if the absent group returns
after another has edited the scan's columns, or while another is lost. No format or message changes.

**Test.** `tests/e2e/test_pinned_scans.py`.
