# A sound Cox scan was held for its cumulative hazards

**Status.** Fixed.

**Found by.** An outside test of the rule on sites' shares.

**How it showed.** One of six equal sites had 60% of the events. The share check held the scan, and that site's consent then released its founder variants too.

**Cause.** The hazards were weighed like a trait, and their variance grows with the square of the event rate.

**Fix.** They are weighed by their standard deviation, which grows only with the rate. Not weighing them at all let a Cox scan differ from a logistic one at a single site, which an existing test showed.

**Cost.** None.

**Test.** `test_a_site_with_most_events_needs_no_consent_and_keeps_its_founder_variants`.
