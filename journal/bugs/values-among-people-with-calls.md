# Two versions of a trait can differ in one person at variants that others lack

**Status.** Open.

**Found by.** An outside test of [the rules for people with calls](few-people-with-calls.md).

**How it showed.** A trait was scanned, and then a version in which all women had been measured again and one man corrected. That gave his genotypes at 40 of 40 variants of Y.
The same worked for a batch, also under `strict`. Under `standard` it worked for three people where whole sites lacked the variants. Release 0.3.0 has it too.

**Cause.** Only sets of people, cases and controls are compared among those who have calls. Other values are compared among everyone.

**Fix.** None has been tried. The sites could count two versions' differing people in each class of variants, and for each set of holders.

**Test.** `test_two_traits_do_not_differ_in_three_of_the_people_who_have_calls` is expected to fail.
