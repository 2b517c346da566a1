# A renamed local site whose samples had changed forgot its withdrawals

**Status.** Fixed.

**Found by.** The fix for a site that is only renamed, which left this case.

**How it showed.** Two people withdrew, and were later taken off the list. Their site's folder was renamed, and lost another sample. The next scan analysed both.

**Cause.** [The check for a renamed site](local-site-forgets-withdrawals.md) recognised it only by the same samples, and not at all if it imputed.

**Fix.** A joining site is refused if it has anybody whom a former site remembers as withdrawn, unless its own list has them too. Copying the withdrawals over was rejected, since two sites can give one id to different people.

**Cost.** A new site that only shares such an id is refused until the former site's settings are deleted.

**Test.** `test_a_renamed_site_with_one_sample_fewer_keeps_its_withdrawals` and `test_a_renamed_site_that_imputes_keeps_its_withdrawals` in `tests/operating/test_local_returns.py`.
