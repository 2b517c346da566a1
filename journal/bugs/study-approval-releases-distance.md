# A study's approval releases a difference of three people

**Status.** Fixed.

**Found by.** An outside test of studies.

**How it showed.** A study had a scan of everyone, and one without a person at each of three sites. `study approve` signed the second with the routine holds, and it ran
with no site's consent. With all three people at one site, the command skipped it.

**Cause.** Only the pair check marked a finding as one of under ten people. The same people at three sites pass that check and fail the distance check.

**Fix.** Every finding of the distance check has that mark. Some are of more people, such as a remainder at two sites, or one of under 50 under `strict`. They are marked too,
since no site is asked to consent to a distance, and the votes of `strict` do not say how few the people are.

**Cost.** An approver signs each such scan by itself.

**Test.** `test_a_studys_approval_skips_a_distance_of_three_people` in `tests/disclosure/test_studies.py`.
