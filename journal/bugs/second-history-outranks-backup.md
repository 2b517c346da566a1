# A newer backup was set aside once old disks had begun a second history

**Status.** Fixed.

**Found by.** The simulation, with seeds 400400 and 400535. An outside test of the operator's tools reached the same state in an upgrade.

**How it showed.** The database and six of seven sites went back, and published new entries. The complete database was then put back, and was set aside. In the upgrade, one start without the earlier ledger published seven entries of the charter, which then displaced the only copy of every scan.

**Cause.** Adoption ignored the database's own watermark, and an acceptance could keep only the sites' log.

**Fix.** A verified log that lacks the database's newest published entry stops the coordinator, which changes nothing. An approver keeps either history. With `--keep`, the record names the end of the log that is given up, and only that log is passed over in the next election. Every acceptance is now recorded within an election, so a coordinator that is cut off records none, and is confirmed once it is published.

Two options were rejected by reasoning. Letting a database beat a log of only the charter's entries would undo published revocations. Letting a later generation beat every log would let a stale acceptance void entries that nobody gave up. The choice was [signed later](earlier-acceptance-voids-later-history.md).

**Cost.** The upgrade that first started without its ledger now needs an approver, and its exports record a loss. An acceptance needs an election's quorum.

**Test.** `tests/faults/test_two_histories.py`, and `a_coordinator_that_is_cut_off_records_no_acceptance` and `an_acceptance_is_confirmed_only_once_it_is_published` in `testing/attacks`.
The forked database of `tests/faults/test_disasters.py` had a published scan, so that test required this bug. It now has the same entries, unpublished, and must still heal unasked.
