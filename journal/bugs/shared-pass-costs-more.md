# Some scans cost more CPU with the shared pass

**Status.** Open.

**Cause.** [Another page](../lone-scans.md) has the cause and the figures.

## Known issue: Memory, disk and speed, rank 40

**Some scans cost 5 to 15% more CPU than without the shared pass:** a lone one of a common trait on well-imputed data without AVX-512, and small cohorts' scans without site intercepts.

**Meanwhile.** Submit scans together, with each site's own PCs.

**Shown by.** none; `bench/week.py small lone --old PROGRAM` times it
