# A renamed local site whose samples have changed forgets its withdrawals

**Status.** Open.

**Found by.** The fix for a site that is only renamed, which left this case.

**How it showed.** Two people withdrew, and were later taken off the list. Their site's folder was renamed, and lost another sample. The next scan analysed both.

**Cause.** [The check for a renamed site](local-site-forgets-withdrawals.md) recognises it only by the same samples, and not at all if it imputes.

**Fix.** None yet. A joining site could be refused if it has anybody whom a former site remembers as withdrawn.

**Test.** `test_a_renamed_site_with_one_sample_fewer_keeps_its_withdrawals` is expected to fail.
