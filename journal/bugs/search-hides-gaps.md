# The page's search of all scans passes off partial and reduced scans as whole

**Status.** Fixed.

**Found by.** A trial of the page as a new user.

**How it showed.** An incomplete scan's best row in a region, with a p of 0.0021, was shown as its strongest variant, against 1.6e-12 once it was complete. A scan without a row there was left out unmentioned. A row on five of ten sites had a plain `OK`.

**Cause.** A scan's index had only the p-values of its fitted variants.

**Fix.** The index also has the variants without a row, and those of each reduced site set. Every scan that asked for any of the variants gets a line, whose status says what it lacks there.

**Cost.** The indexes are made again once.

**Test.** `tests/e2e/test_search_of_partial_scans.py`.
