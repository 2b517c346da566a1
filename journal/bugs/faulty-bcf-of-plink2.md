# Some wrong values that plink2 writes into a BCF are still used

**Status.** Open.

**Found by.** A review of what the fixes to input files left.

**How it showed.** Two kinds of BCF from plink2 2.00a3.5 gave wrong rows with the status `OK`. In one with `vcf-dosage=HDS-force` that was then merged, missing people
got other people's dosages. It takes rare variants, since a stray value above 1 stops the import. In one with `vcf-dosage=GP`, males' uncertain dosages on X were
reversed. It takes a file in which no haploid call has a `GP`, as when every dosage is either certain or too uncertain for a call.

**Cause.** That program writes [other samples' `HDS`](stray-hds-in-plink2-bcf.md), and [haploid probabilities in the wrong order](reversed-haploid-probabilities.md), into a BCF.
Its VCF is right. In these two files, no call or `DS` contradicts the wrong value.

**Fix.** None yet. A merged file can have a sound `HDS` from another program, and a BCF that bcftools made from plink2's VCF has a sound `GP` under the same `##source`.

**Cost.** None so far.

**Test.** `tests/known_issues/test_dosages.py::test_missing_people_in_a_merged_bcf_from_plink2_stay_missing` and
`tests/known_issues/test_dosages.py::test_reversed_probabilities_of_uncalled_males_are_not_used`, which are expected to fail.
