# An earlier accepted loss voided a later history

**Status.** Fixed.

**Found by.** An outside test of [the choice between histories](second-history-outranks-backup.md).

**How it showed.** A loss was accepted. Every copy then went back to before it, and a second history published a scan. One site's disk with the first history returned. The database was set aside, and that scan was gone with no alarm and no approver.

**Cause.** A higher generation voided every position of a lower one, whatever its acceptance covered. Positions carry no date, and terms were counted, so their numbers went back with the disks.

**Fix.** A term is now numbered by the median of the sites' clocks, in milliseconds, or by one more than the last if that is higher. This is a hybrid logical clock. A leader also signs the time at which it tells a site of a published position. The record of an acceptance has its own time, and voids only what is dated earlier. A database is dated by its term, and by the sites' positions in it.
Any later position counts as lost in the present generation, so the coordinator stops, no site cuts that log, and an approver chooses. A restored backup has no term, and is never taken to be void.

Three options were rejected by reasoning. The approver's date can be hours off. A date that each site notes is not signed, so one site could stop the ledger for good. Voiding only the named position would stop the ledger whenever a skipped site returns.

Dating only the terms was built first. It missed skipped sites that went on publishing under their old leader.

The new test then showed that an acceptance could give up the wrong history, if the returning site was too slow for the election that recorded it. Every election now takes a connected site's later generation, and a decision is refused if the ledger still has what it was to give up.

The approver now also signs `--keep`. With most sites skipped, an acceptance used to be confirmed from the database alone. It cannot be published then, so it now waits until every remaining site has stored it.
Letting those sites publish by themselves was rejected: the skipped majority could do so too.

**Cost.** A new kind of event, and one more signature with each piece of the log. Sites take term numbers up to a thousand times the present, so that clocks which were once wrong do not stop the ledger; a later history can then go unnoticed again.
[An analyst's position](undated-analysts-position.md) got its date later.

**Test.** `test_an_earlier_acceptance_does_not_give_up_a_later_history` in `tests/faults/test_two_histories.py`. In `testing/attacks`, `an_acceptance_gives_up_only_what_the_skipped_sites_published_before_it`, `the_history_to_keep_is_signed_with_the_acceptance` and
`without_most_sites_an_acceptance_is_confirmed_only_once_all_the_others_have_it`.
