# An old copy of the charter undid a rule if 0.3.0 had written both files

**Status.** Fixed.

**Found by.** Reading [an earlier fix](old-copy-undoes-revocation.md).

**How it showed.** `min_carriers` was raised in the charter, and an analyst was added to an older copy. `charter amend --from` with that copy lowered the rule again.

**Cause.** A copy counted as new if it had the same comment as the original. Release 0.3.0 wrote none, and two missing comments were equal.

**Fix.** A copy without the comment is always [judged by its contents](new-copy-without-comments-refused.md). Members are compared by their keys, so a name may still be replaced throughout.

**Cost.** Going back to an earlier value in a new copy of such a file needs `--allow-old-copy`.

**Test.** `test_an_old_copy_undoes_no_rule_if_an_earlier_release_wrote_both_files`, and `test_a_member_of_an_earlier_releases_file_may_be_renamed_throughout`.
