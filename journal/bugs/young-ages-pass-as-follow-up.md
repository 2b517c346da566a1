# Ages of young adults, and dates with few events, pass for lengths of follow-up

**Status.** Fixed.

**Found by.** An outside test of [the fix for times](times-and-offsets-not-compared.md).

**How it showed.** One site's `--time` was an age of 20 to 82, where the others gave lengths of follow-up, and the scan was admitted. So was a spreadsheet's serial date at a site with about 40 events.

**Cause.** Times counted as far from zero only if the earliest was 0.3 of the latest, and only with 50 events.

**Fix.** Times from 16 to 115 may be ages too. The number of events that is needed now follows from how late the earliest time is, at the same chance of a false alarm.

Ages that begin below 16 still pass, as do young adults' ages in months or days, since a follow-up that leaves out its first years looks the same.

**Test.** `tests/e2e/test_misread_columns.py`.

**Cost.** A site whose follow-up lasts from 16 to at most 115 months for everybody may have to confirm it once.
