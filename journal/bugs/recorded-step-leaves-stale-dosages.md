# Stale dosages are used although the header records the step

**Status.** Fixed.

**Found by.** A review of the stated limits.

**How it showed.** With bcftools 1.16 and plink2, these gave wrong dosages and no notice:

- `norm -c s` or `+fixref`, followed by a conversion to PGEN or the removal of `GT`.
- The same step on a batch of 3 people, which was then merged with 50.
- A merge of `A>C` and `A>G` with one `DS`, followed by `view -a`, or by a split of which one part was kept.

**Cause.** The test `calls` passed whatever it could not check. A PGEN's calls are made from its dosages, and another allele's dosage of 0.25 fits a call of `0/0`.

**Fix.** The test also reads the header. After a forced REF, a record with dosages needs calls, and three that contradict them are enough. A split or a trim after a join fails outright if the file has one dosage for each record.

An outside test found that plink2's VCFs still passed, since their calls come from the dosages too. They now count as having none.
A file whose dosages plink2 has erased [stops only if it shows that](calls-from-stale-dosages.md). The first fix also refused a sound `DS` for each allele beside an unused `GP`, which is mended.

**Cost.** A file in which such a step changed nothing stops too, and its earlier store is declined. The site imports the file from before the step, or waives the test. A file that has lost its header is [a fault without a trace](faults-without-trace.md).

**Test.** The tests of recorded steps in `crates/genotypes/tests/genotypes/stale_dosages.rs`.
