# A site declines every scan if its only copy of a history record is damaged

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It takes a crash during an admission, and then damage.

**Cause.** A record that one site had stored before a crash has no other copy to be read back from, and any
damaged record stopped the site.

**Fix.** Every site of a job stores its record before it signs, and scans run only on signed records. So a
damaged record is set aside, as `NAME.damaged`, if the ledger does not list it, the site never saw it in the
ledger, and no other site of the job has a file of that name. In any other case the record may matter, so the
site still declines, and says to restore or delete the file.

**Cost.** One round of each job on the history also carries the names of the damaged records. If a signed record
is damaged at one site before that site has seen it in the ledger, while the ledger and all its other sites lose
it, it is [forgotten](history-can-be-lost.md) as if that disk had been lost too.

**Test.** `a_damaged_record_is_set_aside_only_if_nothing_shows_that_it_was_signed` in
`crates/disclosure/tests/checks/damage.rs`.
