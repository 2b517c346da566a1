# Imputation misreads indels of a panel or an array that has the major allele first

**Status.** Fixed. [A list that has the major allele first as well](third-allele-beside-indel.md) still hides third alleles.

**Found by.** An outside test of indels.

**How it showed.** The list had REF first and a `##reference` line. With 1% of a panel's or an array's SNPs against it, 16 of 20 deletions got the dosages of the major
insertions that mirror them. With such a panel and little linkage, 3 of 747 typed indels lost up to 25 copies to a neighbour. The rows had the status `OK`, and no notice.

**Cause.** Imputation judges orders and neighbours by its own code. That lacks the import's [doubt about an order by frequency](converted-bed-exchanges-mirrors.md)
and its [belief in a declared REF](wrong-calls-cost-major-indel.md).

**Fix.** A panel is in doubt if it has no one order of alleles, or if a SNP goes against the list and the import's test of the frequencies shows no other order.
The site then leaves out, with a notice, each indel that the list or the panel has with its mirror. An array that is in such doubt against the panel does not type
an indel that the panel has with its mirror, which is then imputed.

Under a list with `##reference`, an indel is left out where another record would have been subtracted from it. Under any list, a panel without one order must
contradict the other readings by more haplotypes than its pooled counts can lack.

**Cost.** A model does not record whether its panel stated REF. So a panel with REF first also loses its mirrored indels under a list with the major allele first,
and can under one with [a few turned SNPs](sound-panel-loses-mirrors.md).
With little linkage, such a list lost 49 of 114 simulated split indels whose REF it counted, and 38 before. With 40 founders it lost 35 of 121, as before.
With REF first in the panel and the list, none of 747 was lost. The three wrong indels are now left out, with or without `##reference`.

**Test.** `a_panel_with_the_major_allele_first_does_not_exchange_mirrored_indels` and the three tests after it in `crates/imputation/src/tests/site.rs`.
The margin under a list without `##reference` was checked only by that simulation.
