# Exact results reveal counts, membership and withdrawals

**Status.** Open for somebody who withdraws. The rest is a [stated limit](../../docs/limits.md).

**Found by.** A review of the documents against the promises.

**How it showed.** A dozen scans give each site's allele counts. Rows show whether a known genome took part,
and two scans give the genotypes of somebody who withdrew between them.

**Cause.** Each row is an exact function of the data.

**Fix.** None is known. Any program that publishes both exact fits reveals their difference. Noise would break
the promise of 1e-6, and the only other way is to refuse the later scans. For a withdrawal, ten other people could be left out too, as `cofit traits` does. That would change who is pooled, and is untried.

**Cost.** None so far, since nothing has changed.

## Known issue: One person's data, rank 20

**Two scans give the genotypes of somebody who withdrew or was corrected between them,** once a rebuild has released the repeat. Published results are never withdrawn.

**Meanwhile.** Collect such changes from several sites before a rebuild.

**Shown by.** `test_two_scans_do_not_show_somebody_who_withdrew_between_them`
