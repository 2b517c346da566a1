# `local up` goes on with old sample ids if another input is absent

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site corrected its `.psam` after removing the `.pgen`, or its array after removing the table of sexes. The next scan had the old ids.

**Cause.** Two branches of `follow_files` ignored a store that was out of date and could not be imported again.

**Fix.** Both stop with the comparison's cause.

**Test.** `test_corrected_ids_are_not_ignored_once_the_genotype_file_is_removed`.
