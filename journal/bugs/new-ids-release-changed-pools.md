# New ids or a new key released changed pools

**Status.** Fixed. No release had the rule.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site's changed pools were withheld, and it never consented. After its key was replaced, or its samples got new ids, ten were published, three of them differing by two alleles.

**Cause.** The site recognises people by a keyed hash of their ids. Nobody matched, so everybody counted as having joined, which changes no pool.

**Fix.** If under half of the earlier people are found, nobody counts as new, and the samples are compared in their order.

**Cost.** A site that replaces most of its people must consent to its pools.

**Test.** `test_pools_stay_open_without_their_file_and_close_if_they_change_under_new_ids`.
