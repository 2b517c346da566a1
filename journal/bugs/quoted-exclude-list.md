# An `exclude` list from R excluded nothing

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A site wrote its list with R's `write.table`, which quotes each name. The import succeeded, and the variants were scanned.

**Cause.** The file was split at white space, and nothing checked that its names could be those of variants.

**Fix.** Quotes, commas and row numbers are removed, also for `--extract`, where a byte-order mark hid the first name. The import stops if no name is a place or has the
form of one of the list's IDs. The other lists need no such rule. The withdrawal list is read without quotes, and makes the site wait for an unknown id. So does an unknown column in
`recode.txt`. A quoted variant list is refused, and a quoted trait in `--traits` or in REGENIE's list fails its scan.

**Cost.** A file whose only names are of another kind, such as an array's own probe ids, stops the import even if none of those variants is listed. Single names that match nothing are
[still ignored](unmatched-name-in-exclude.md), and so are places on another build.

**Test.** `tests/e2e/test_variant_names.py`, and the unit tests in `crates/core/src/name_list.rs` and `crates/genotypes/src/import/exclusions.rs`.
