# A site keeps the survey of only one variant list

**Status.** Open.

**Found by.** A review of the survey in every freeze. It comes from reading, and was not reproduced.

**Cause.** The findings of quality control have one file. The checks of a scan on a list without X replace the survey that gave people's sexes for an earlier list with X.

**Fix.** Keep one file for each layout of chromosomes.

## Known issue: Smaller broken promises, rank 95

**A scan on an earlier freeze with X may not compare a column for sex with the genotypes before its first row,** once a scan on a freeze without X has ended. It needs a site whose sample files state no sexes. The checks after the scan still compare them.

**Meanwhile.** Run that freeze again first.

**Shown by.** none yet
