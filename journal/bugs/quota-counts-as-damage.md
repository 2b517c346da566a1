# PostgreSQL's exceeded quota counted as damage

**Status.** Fixed.

**Found by.** An outside review of the ledger's code.

**How it showed.** A write beyond a disk quota failed with "the ledger cannot be trusted". One such error at a start set the database aside before any site was heard.

**Cause.** PostgreSQL gives `XX000` for errors of the operating system that have no code of their own, and also for some damage.

**Fix.** That code is no damage if it comes from PostgreSQL's file access. A database that cannot be opened is set aside only by the rule for all damage, once the sites have reported a log.

**Cost.** A database that cannot be opened, and of which no site has a log, now waits for its operator.

**Test.** `test_an_exceeded_quota_is_a_full_disk_and_no_damage` in `tests/faults/test_ledger_damage.py`.
