# A freeze pins old or mixed genotypes after a site's files change

**Status.** Fixed.

**Found by.** Outside tests of changing files, of remembered state and of the operator's tools.

**How it showed.** A gateway kept old sample ids, shards ignored the gateway's import, one absent file hid a whole new
release, and a site passed with a list that lacked the new frequencies. Nearly all rows were wrong, without a notice. An
import beside a running worker was reported as damage, a new list hung an imputation, and `doctor` passed a stale imputed store.

**Cause.** Each comparison looked at another part of a store, and a freeze compared no store with its inputs.

**Fix.** `StoreInputs::compare` compares a store with its inputs, and `StoreIdentity::agrees_with` two stores. A freeze
has the gateway and every worker do the first, and needs all to agree. Each site's list must also have the annotations of the analyst's.
That digest travels beside the signed request, since a new field would change the format of every stored freeze. A store
of an earlier release that has no record of its list passes that test.
A worker opens a replaced store again, an imputation restarts when any input changes, and an earlier release's store is
confirmed once its files return. `doctor` compares the gateway's store with the one that its workers report.

A test of this fix found that a mistyped folder or `exclude` passed for a removed file, and a dropped file for another of its
name. An absent file now counts as removed only if the import read it, and a folder as moved only if the disk shows that.
Beside absent genotypes, a table of sexes is compared by the samples' sexes, since it is often the phenotype file. Earlier
releases recorded no single sidecar file, so for their stores its date decides.

Seed 14 of the random test found that a worker with corrected ids was turned away, while another stood in for it with the
old ones. Such a worker now stops a freeze too. A freeze cannot see the files of a worker that is not running.

**Cost.** Two stored formats changed. A node reads its files once after the upgrade, and a freeze reads any that were
rewritten. In a freeze each site also sends the digest of its annotated variant list.

**Test.** `tests/operating/test_changing_site.py`.
