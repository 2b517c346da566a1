# A `.sample` with a quoted header gave its FIDs as IIDs

**Status.** Fixed.

**Found by.** An outside test of the clients and of input files.

**How it showed.** R's `write.table` had saved the file again. Its numeric FIDs were other people's IIDs, and all 30 rows were off, by up to 0.13.

**Cause.** Unless the second heading was exactly `ID_2`, `ID2` or `IID`, the first column was taken for the IID.

**Fix.** Headings are read without quotes and in any case. A second column that has the type of an id and an unknown name stops the import.

**Test.** `a_sample_file_gives_its_iids_however_its_header_is_quoted`.
