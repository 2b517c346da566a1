# An approval can cover a difference of one person that its hold did not mark

**Status.** Open.

**Found by.** An outside test of the rule that keeps an approval to its hold's differences. Release 0.3.0 has all three cases too.

| how it showed, under `standard` | cause, from reading | untried fix |
|---|---|---|
| A trait was approved while it was 46 people from another. A site blanked 45 of those in the other. After a rebuild its repeat ran unheld, and gave 100 of 100 genotypes. | `consent_digests` includes later versions. | Keep to the versions that existed at the hold. |
| A published trait was edited in 45 people. A trait one person from the published version was held without the mark, and `study approve` ran it. | `differing_people` uses today's files. | Answer "unknown" unless they give the admitted digest. |
| `study approve` ran a covariate that differed in one person. The change in `BETA` had a correlation of 0.998 with that person's genotypes. | `may_be_few` takes only traits and sets of people. | Take covariates too. |

**Test.** None yet. `needs_own_approval` in the disclosure sequences has also lost its bound on repeated holds. It should require that no listed pair is already approved, and cap a scan's holds.
