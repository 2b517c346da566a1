# A store of 0.2.0 whose files are gone was scanned without a notice

**Status.** Fixed.

**Found by.** Upgrades of running consortia, after the import's rules had changed.

**How it showed.** A site that had removed its genotype files kept the dosages that 0.2.0 had misread. Neither a
new scan nor one that was under way said so.

**Cause.** Only stores of 0.1.0 gave a notice, and only when a scan was planned.

**Fix.** The importer's revision is now 3, so every site that has its files imports them again. Any older store
gives a notice, at a scan's plan and again with the checks at its end. Two revisions' stores of the same files are
combined only if their chunks agree. Such a store's rows are still published, because its site cannot import
again, but [not on an X with halved males](earlier-store-keeps-halved-males.md).

**Cost.** One import or imputation at each site. A store that comes out the same keeps its freeze and its scans.

**Test.** `test_new_scans_run_on_a_store_whose_files_are_gone` and
`test_its_unfinished_scans_name_a_store_whose_files_are_gone` in `tests/upgrade/test_stored_formats.py`.
