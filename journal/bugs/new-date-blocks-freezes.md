# A copied file blocks freezes at a site whose earlier store lacks another

**Status.** Open if the absent file is a batch of people or part of a chromosome. It is fixed for files of whole chromosomes.

**Found by.** An outside test of the operator's tools.

**How it showed.** Under 0.3.0 a site removed one file, and `cp` gave another a new date. After the upgrade and `--trust-earlier`, it declined every freeze.

**Cause.** 0.3.0 recorded only each file's size and date, so a copy looks like a correction.

**Fix.** Once the store is trusted, the present files are read again if one has a new date. The store is current if they give all its people, and all that it has of their chromosomes.
Letting `--trust-earlier` record the new dates was rejected, since exchanged ids keep a file's size too.

We did not try the other case. The store does not say which file supplied a dosage, so a record that an edit removed would pass for one of the absent file.

**Cost.** The comparison takes about as long as an import of those files. It is repeated only while they differ.

**Test.** `an_earlier_store_that_lacks_a_file_is_current_after_another_was_copied` in `crates/site`. `an_earlier_store_that_lacks_a_batch_is_current_after_another_was_copied` is expected to fail.

## Known issue: Hangs and dead ends, rank 50

**A site declines every freeze if an earlier release's store lacks a batch or part of a chromosome, and another file got a new date before the upgrade.**

**Meanwhile.** Put the file back, or restore the date that `imported-files` in the store gives.

**Shown by.** `an_earlier_store_that_lacks_a_batch_is_current_after_another_was_copied` in `crates/site`
