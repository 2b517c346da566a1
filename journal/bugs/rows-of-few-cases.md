# A trait needed only five cases, and a row only three

**Status.** Fixed. By reading, every earlier release has it.

**Found by.** An outside test of the privacy guards.

**How it showed.** A disease with one case at each of five sites ran unheld, and 100 of 100 rows gave those people's exact allele count. With 27 cases, of whom 24 were at two sites that lack some variants, those rows gave three people's.

**Cause.** Cases were only compared with other sets, and only if they were closer than the scans' people. Nothing counted them, so only the limit of a quarter of the variance applied.

**Fix.** Cases and controls are [sets of people](../sets-of-people.md). The outlier check holds a scan in which one has under ten, in all or in a privacy group. A batch withholds a row in which under ten have calls.

**Cost.** See [the measurements](../sets-of-people.md#cost). With several privacy groups, a rare endpoint is held if one group has three to nine cases.

**Test.** `a_trait_needs_ten_cases_and_ten_controls` and `test_a_row_needs_ten_cases_who_have_calls`.
