# A reduced scan did not say that it was reduced, or why it refused rows

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A scan whose site was down before the first row ran on 3 of 6 sites and was `complete`. Its status, report and web page showed no
reduction. A reduced scan that ended `incomplete` did not name the rule that had kept variants back, and listed whole batches as refused.

**Cause.** Reports took the largest site set that had a plan for the one that was asked for. The status had no notice of a reduction at all.

**Fix.** Reports and the web page compare each row's sites with the signed request. Every plan on fewer sites gives the scan a notice, which
the command line, Python and the web page show, and gives exports the provenance field `reduced_to`. Both are derived from the plans, so earlier
scans get them too. The reason of an incomplete scan counts the refused variants under each rule.

**Cost.** A new export of an earlier reduced scan has the same rows and one more field in its provenance.

**Test.** `test_the_status_the_report_and_the_export_show_a_reduction` and `test_the_status_names_the_rules_that_refused_rows` in
`tests/faults/test_lost_time.py`.
