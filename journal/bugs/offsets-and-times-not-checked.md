# Polygenic offsets and Cox's times can make two scans differ in a few people

**Status.** Open.

**Found by.** The reviews of [polygenic offsets](../polygenic.md#what-remains) and [Cox's model](../cox.md#what-remains). It comes from reading.

**How it showed.** After a freeze that changes one person's genotypes, that person's offset moves most, so two scans' difference follows their dosage at every variant. If one site changes many genotypes, it is mostly that site's sum.
Under `standard`, two pairs of time columns whose order differs for one person at each of three sites pass.

**Cause.** The checks compare a scan's columns, and offsets are computed after them. A Cox model is compared only by its Nelson-Aalen residuals.

**Fix.** None has been tried in the program. The offsets would have to be compared with earlier ones as a column is.

## Known issue: One person's data, rank 115

**Two scans with `--polygenic` can show a person whose genotypes were corrected between them,** at every variant and not only at the corrected ones. Two versions of a Cox model's times can differ in three people.

**Meanwhile.** Collect corrections before a freeze, and allow one version of each column of times.

**Shown by.** none yet
