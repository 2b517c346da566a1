# An import's memory and time are multiplied by its files

**Status.** Open.

**Found by.** An outside test of the limits of size.

**How it showed.** One shard of 37, of 500,000 variants, took 137 MB from one file and 1,198 MB from 20. For 100,000 people, a dosage took 2.5 ns from one file and 235 ns from 40.
Over 510 PGEN filesets failed under the usual soft limit on open files, with advice to check their permissions. `variants union` held 24 bytes for each line of every list.
Imputing an array of 400,000 markers took 265 kB of scratch disk for each person, where the manual says 70. At a million people 106 batches were refused, where it allows 1,000 levels.

**Cause.** `SiteFiles::open` opens every file and holds a locator for each of its records, and `RecordReader::merge` widens each file's record to all of the site's people.
Imputation writes out the whole array. Levels times people may not exceed `MAX_SITE_LEVEL_VALUES`, which no message names.

**Fix.** None has been tried in the program. An import should match one stretch at a time, do work only for each file's own people, and raise its soft limit.

## Known issue: Memory, disk and speed, rank 8

**An import from many batches of people needs about 115 bytes for each variant of each file, and 40 batches take a hundred times as long as one.** About 500 filesets exceed the usual limit on open files.

**Meanwhile.** Merge the batches first, or raise `ulimit -n`.

**Shown by.** `test_an_import_reads_more_files_than_may_be_open_by_default`

## Known issue: Memory, disk and speed, rank 65

**`variants union` holds every list in memory, and imputation can take four times the stated scratch disk.** A site covariate's levels times the site's people may not exceed 100 million, which its error does not say.

**Meanwhile.** Join a few lists at a time, leave room to spare, and merge small batches.

**Shown by.** none yet; it shows only at a size that the suite cannot afford
