# A line with two ids withdrew only the second

**Status.** Fixed.

**Found by.** Outside tests of input files, of upkeep and of the disclosure checks.

**How it showed.** `a107, a214` or `17 3` left the first person in every scan, with no warning.

**Cause.** Any two fields were read as FID and IID, and the FID was ignored if the IID was unique.

**Fix.** Two fields are an FID and an IID only if the genotypes do not contradict that. Otherwise every field that names a sample
is left out, and one that names none is in doubt. At a site without FIDs, a mistyped first id of two cannot be told from an
FID, and was at first still ignored. Such a line is now in doubt if its two fields follow one pattern, and either differ in case or have a comma or a semicolon between them.
Doubting every FID that the genotypes lack was tried, and stopped sites whose lists have the documented form `FID IID`. Two ids with only a space between them, the first with a wrong digit, are therefore still read as that form.

**Cost.** A numeric note that is also a sample's id leaves that person out, with a warning, until the operator has the entry
forgotten.

**Test.** `tests/e2e/test_withdrawals.py` and `crates/phenotypes/tests/withdrawals.rs`.
