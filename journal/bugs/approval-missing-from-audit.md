# An approval can be missing from audit logs

**Status.** Fixed.

**Found by.** An outside test of access and exports.

**How it showed.** If any site is down, the sites outside the scan get no line.

**Cause.** The approval goes to them only if all are ready.

**Fix.** The coordinator shows every site each approval that is in the ledger, apart from any job, and again
when a site connects. The site writes each to its audit log once, so one that was down gets the line when it
returns. Showing an approval in this way releases nothing.

**Cost.** A new message, which is sent for each approval whenever a site connects. After the upgrade, each site
logs the earlier approvals once.

**Test.** `tests/disclosure/test_kept_records.py::test_an_approval_reaches_the_audit_log_of_every_site_once`.
