# Imputation misreads indels of a panel or an array that has the major allele first

**Status.** Open.

**Found by.** An outside test of indels.

**How it showed.** The list had REF first and a `##reference` line. With 1% of a panel's or an array's SNPs against it, 16 of 20 deletions got the dosages of the major
insertions that mirror them. With such a panel and little linkage, 3 of 747 typed indels lost up to 25 copies to a neighbour. The rows had the status `OK`, and no notice.

**Cause.** Imputation judges orders and neighbours by its own code. That lacks the import's [doubt about an order by frequency](converted-bed-exchanges-mirrors.md)
and its [belief in a declared REF](wrong-calls-cost-major-indel.md).

**Fix.** None was tried. Write the panel and the array with the genome's REF first.

**Cost.** None.

**Test.** `a_panel_with_the_major_allele_first_does_not_exchange_mirrored_indels` in `crates/imputation`, which is expected to fail. The array and the lost copies have no test of their own.
