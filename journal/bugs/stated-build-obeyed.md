# An analyst's genome build is obeyed against the variant list's

**Status.** Open for `--assembly`. `--build` is fixed.

**Found by.** An outside test of the clients and of input files.

**How it showed.** With `--build b37` on a list anchored to GRCh38, males were halved at the wrong variants, and a `BETA` was 0.32 for 0.44. `--assembly GRCh37` labels an export of that list falsely.

**Cause.** Both options were resolved by the analyst, who gets the frozen list without its anchor.

**Fix.** The sites compare a scan's halved variants with their list's file, and fail it if they differ. That costs two rounds, and a read of the list, for a scan with `--x-males 0/1`.

A comparison in the analyst's program was built first, and failed because the anchor never arrives there. Adding it to the list's bytes would change the digest that every store and freeze has. The freeze would need a new format, which was not tried.

**Test.** `test_a_build_that_contradicts_the_list_fails_the_scan`. `test_an_export_is_not_labelled_with_another_build_than_the_lists` is expected to fail.
