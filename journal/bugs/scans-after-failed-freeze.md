# Scans go on with an earlier freeze after the strand has failed

**Status.** Fixed.

**Found by.** A review of the manual's warnings.

**How it showed.** A freeze failed because one site's A/T SNPs were on the other strand. The earlier freeze had the same store of that site, and scans on it still published those SNPs.

**Cause.** A failed freeze left no record. The manual only said not to scan.

**Fix.** Every site notes the fingerprint of the outvoted genotypes in both of its folders, and ends any scan whose freeze pins them. If no strand has a majority, the note is of all the sites' genotypes together.
A freeze that passes deletes the notes of its genotypes. A note at the outvoted site alone would go with its disk, and one in the ledger would rest on the coordinator's word.

**Test.** `test_no_scan_runs_on_an_earlier_freeze_of_outvoted_genotypes`.
