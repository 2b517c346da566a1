# The page shows one search's row under another's name

**Status.** Fixed.

**Found by.** A trial of the page as a new user.

**How it showed.** If a second variant was searched for before the first answer had come, the first's row could stay on the page.

**Cause.** An answer was checked against the open scan, but not against the present query. Clicks on the plot had the same fault.

**Fix.** An answer is dropped unless its query or click is still the latest.

**Cost.** None.

**Test.** `test_a_slow_answer_does_not_replace_a_later_one` in `tests/e2e/test_search_of_partial_scans.py`.
