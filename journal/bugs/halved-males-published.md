# Halved males on X are published

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** Males written as `0/1` for one copy count half. There is only a warning, and none in a PGEN
or beside some haploid males.

**Cause.** Only VCF and BCF were surveyed, a few haploid males cancelled the finding, and a finding left nothing
out.

**Fix.** The decoded dosages of up to 3,000 records of X are surveyed in every format, for people who are
heterozygous at too many independent variants and never homozygous. This finding, and the two that `DS` gives,
now leave out the site's X, with a notice. We tried windows of 30 to 3,000 variants of real people's autosomes,
from two arrays and from sequencing, in 40 to 427 people. None of 3,360 files of females alone or with sound
males lost X. With half of the people halved, all 432 windows of 300 or more array variants did, except those of
rare variants alone. [Shorter windows](halved-males-on-few-variants.md) are often missed.

**Cost.** A site with such a file adds nothing on X, also for its other files' people. So does one whose file
has only `DS` and too few variants to rule out halved males, until it adds `GT` or `HDS`. The survey's time was not measured.

**Test.** `tests/e2e/test_counted_alleles.py`, `tests/e2e/test_misleading_files.py` and
`crates/genotypes/tests/genotypes/ploidy.rs`.
