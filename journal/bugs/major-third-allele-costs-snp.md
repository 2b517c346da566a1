# A site loses a sound SNP whose third allele is the major one

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** The site's calls were left out (`N_CALLED` 1,176 of 1,470), and the notice blamed contradictory dosages. It
takes a list that counts the genome's REF, a site at which nobody has the list's other allele, and a third allele that is written
first.

**Cause.** The import cannot tell such a record from a second probe on the other strand, and leaves the SNP out.

**Fix.** None yet. Without the genome, the counts alone do not decide it.

**Cost.** None so far.

**Test.** None yet.
