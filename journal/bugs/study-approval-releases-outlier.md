# A study's approval releases one person's genotypes

**Status.** Fixed.

**Found by.** An outside test of the privacy guards.

**How it showed.** One height was typed in millimetres. `study approve`, without `--few-people`, released its scan together with an ancestry's, and the rows gave 500 of that person's 500 genotypes.

**Cause.** A finding counted as harmless unless its check had marked it. The outlier check and the size check marked none. [The distance check](study-approval-releases-distance.md) had had the same fault.

**Fix.** `Finding::concerns_only_sites` lists what may pass: the share check's findings, and pairs whose people the sites have counted. It matches on every check, so a new one does not compile until it is judged.
It goes by the check and not by a stored mark, so it also judges holds that 0.5.0 signed. Three kinds of pair in which nobody counts the people now need the flag too: changed ranks, a repeated option, and people without weight.

**Cost.** More studies need `--few-people`. None needs a further round, since the status prints the command with that flag.

**Test.** `test_a_studys_approval_releases_an_outlier_only_on_request` in `tests/disclosure/test_approval_scope.py`, and `only_a_hold_that_is_known_to_be_about_sites_is_not_marked`.
