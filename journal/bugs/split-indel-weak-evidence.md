# One wrong call beside an indel changed a site's dosages

**Status.** Fixed. No release had it.

**Found by.** An outside test of [the fix for split indels](split-indel-third-allele.md).

**How it showed.** A BGEN with REF last had two insertions at one position, and nobody had REF. One wrong call made every dosage of the
listed insertion zero, without a notice. With no wrong call the site left the variant out, as a BED did with a major deletion beside a very rare insertion.

**Cause.** One person against none counted as proof, and none against none as doubt.

**Fix.** The people who decide must be at least a tenth of those whose dosages depend on it. A BED or a BGEN does not state REF, so the list's
order stands there unless at least five people refute it. Two to four put the variant in doubt. A VCF, BCF or PGEN that states the other REF is in doubt unless its dosages decide,
or it [marks REF as provisional](converted-bed-taken-to-state-ref.md).

**Cost.** If the list has REF last, a BED or a BGEN in which at most one person refutes it [keeps its third allele](third-allele-beside-indel.md), as in earlier releases.

**Test.** `tests/e2e/test_split_indels.py`.
