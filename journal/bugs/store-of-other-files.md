# A store was taken for that of other files

**Status.** Fixed.

**Found by.** An outside test of the answers.

**How it showed.** An import was killed just after its index was written, and the earlier file was put back. `cofit import` then
said that the store held that file, and 60 of 60 rows were wrong. A file replaced by one of the same size and date was not noticed
either.

**Cause.** The note of a store's source had only sizes and dates, and stayed in place while the store was replaced.

**Fix.** The note names the store's contents, and has a digest of the files' contents and their inodes. If an inode or its change
time differs, the contents are compared. An import starts again if its files change under it.

**Cost.** An import reads its files once more, on each machine that has a shard. Copying or moving the files makes the next start
read them once. The note has a new format.

**Test.** `test_an_import_that_was_killed_before_it_noted_its_files_is_not_trusted` and
`test_a_file_of_the_same_size_and_date_is_told_by_its_contents`, in `tests/operating/test_new_genotypes.py`.
