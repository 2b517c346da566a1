# A scan in which 0.2.0 published a variant twice does not export

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After [a damaged claim](damaged-claim-publishes-twice.md), the export of that scan fails.

**Cause.** A client rejects a second row for a variant, because a coordinator could otherwise choose between
them.

**Fix.** The first row stands, since a published row never changes, and an export's notice names the variant. In the fixture, it is of three sites and the second is of six.
Only a batch in a format up to 0.2.0's may repeat a variant. The signatures cover the format, and no site signs those any more.

**Cost.** The sites do not sign a batch's place in the ledger, so a dishonest coordinator or exporter can swap the two rows of such a variant. Both were signed and published.

**Test.** `tests/upgrade/test_repeated_variant.py`. Release 0.2.0 itself wrote its ledger, after such damage.
