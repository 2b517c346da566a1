# `doctor` wrongly said that a gateway and its workers hold different genotypes

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site had rejoined with a new key, and waited for `withdrawals confirm-list`. `doctor` told its operator to give every machine the same files.

**Cause.** The genotypes' fingerprint depends on the site's key. The coordinator gave `doctor` the one that the site had last reported, before it got the new key.

**Fix.** `doctor` gets a report only while the link that brought it is open.

**Cost.** None is known.

**Test.** `test_a_site_that_cannot_read_its_withdrawals_waits_until_the_list_is_confirmed`.
