# The only copy of a removed genotype file is still replaced in four ways

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site had removed one chromosome's file. Its store lost that chromosome after a second batch was added, after one bit of `imported-files` flipped, and under `local up` with a pattern or a further file.

**Cause.** Each made the site forget that the file was absent. A file of the same name passed for the moved one, a line that did not parse was skipped, and `local up` counted files.

**Fix.** A file is absent for as long as a pattern names it, and a damaged line stands for an absent file. `local up` asks the importer which files are wanted, and replaces one only as part of a whole new set.
Nor has a file a successor while its folder is in use, and among several batches only one of its own size. `imported-from` has a checksum and a copy of `imported-files`, so damage to one of them stops nothing.

**Test.** `another_batch_does_not_take_the_place_of_a_removed_file`, `no_flipped_bit_in_a_record_costs_the_only_copy_of_a_file`, `a_new_batch_does_not_replace_a_removed_file_of_the_same_name` and `a_damaged_record_does_not_forget_a_removed_file` in `crates/site`, and `test_a_store_is_kept_while_one_of_its_sites_files_is_away`.
