# A PGEN or VCF that was made from a BED lost or misread an indel

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** The BED had the major allele first. A major deletion beside a very rare insertion was left out, and one wrong call
at the insertion changed five people's dosages without a notice.

**Cause.** [The rule for weak evidence](split-indel-weak-evidence.md) took every PGEN and VCF to state REF.

**Fix.** A PGEN whose header marks any REF as provisional, and a VCF or BCF that defines plink2's flag `PR`, are read as a BED is.

**Cost.** Such a file shares [the limit of a BED](third-allele-beside-indel.md). One that has lost the mark is still taken at its word.

**Test.** `test_a_converted_bed_is_read_as_the_bed_is` in `tests/e2e/test_split_indels.py`.
