# An earlier store's X is published although its males are known to be halved

**Status.** Fixed.

**Found by.** A review of the fix for earlier stores.

**How it showed.** A site whose files were gone kept the store of 0.2.0, with its warning about halved males. Scans
published X under that warning.

**Cause.** Only a new import left X out.

**Fix.** The site declines to plan or compute a scan that uses X, and says why. A store of 0.1.0 has no warnings, and
only gives [its notice](earlier-store-scanned-unnoticed.md).

**Cost.** Such a scan loses the site, also if it was under way, and also if the old warning was a false alarm. The site
must put its files back, or X be left out of the scan.

**Test.** `tests/upgrade/test_earlier_halved_males.py`.
