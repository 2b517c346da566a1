# One small site makes a bound on age in days fail

**Status.** Fixed.

**Found by.** An outside test of the fixes to privacy. No release had the fault.

**How it showed.** `--keep-if 'days>18250'` failed for everybody if one site had 150 people.

**Cause.** [Whole numbers that hardly repeat](filter-names-person.md) were taken for record numbers. Among few people a
measurement hardly repeats either.

**Fix.** Numbers below 50,000 are refused only if chance would give ten times as many repeats as they have, plus ten.
Numbers that were given out in turn lie close together, and are still refused. So are longer ones.

**Cost.** A site's own values cannot tell a measurement from record numbers that are below 50,000 and thinly scattered,
such as 150 of the first 2,000, or 1,000 of the first 50,000. A bound on those is now accepted if no site of the scan
refuses the column. It then [answers what a bound on a measurement does](verdict-answers-filter.md), which is open.

**Test.** `age_in_days_is_not_taken_for_record_numbers_at_a_site_of_any_size` and
`record_numbers_are_recognised_if_they_are_close_together_or_long` in `crates/phenotypes/src/column_report.rs`.
