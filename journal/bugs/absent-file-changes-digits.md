# A phenotype file that is briefly away changes a scan's last digits

**Status.** Open.

**Found by.** An outside test of a load under faults.

**How it showed.** A repeat of a scan had other last digits, although no release, file or key had changed. In a small consortium, 1,535 of 2,000 rows differed so. All were right to 1e-6.

**Cause.** A gateway that cannot read its phenotype file while it builds a model says that its planes have changed. The coordinator then gives the scan planes of its own, with another seed for the dither at all sites.

**Fix.** None has been tried in the program. The planes' inputs should be kept with the scan's columns, and an unreadable file should make the site wait.

## Known issue: Smaller broken promises, rank 72

**A scan's last digits can differ from its repeat's if a site's phenotype file was unreadable for a moment.** The rows are right to 1e-6.

**Meanwhile.** Replace phenotype files by renaming.

**Shown by.** none yet
