# An approval can cover a difference of one person that its hold did not mark

**Status.** Fixed.

**Found by.** An outside test of the rule that keeps an approval to its hold's differences. Release 0.3.0 has all three cases too.

| how it showed, under `standard` | cause | fix |
|---|---|---|
| A trait was approved while it was 46 people from another. A site blanked 45 of those in the other. After a rebuild its repeat ran unheld, and gave 100 of 100 genotypes. | `consent_digests` includes later versions. | A rebuild voids a consent whose difference an edit has turned into one to nine other people. An approval covers such a pair only if its hold had the mark. |
| A published trait was edited in 45 people. A trait one person from the published version was held without the mark, and `study approve` ran it. | `differing_people` uses today's files. | The stored values are compared. After a rebuild has accepted an edit, the pair always gets the mark. |
| `study approve` ran a covariate that differed in one person. The change in `BETA` had a correlation of 0.998 with that person's genotypes. | `may_be_few` takes only traits and sets of people. | It takes every column. |

Keeping a consent to the digests of its hold would have needed a new approval after every withdrawal.

**Cost.** `study approve` leaves out a near copy of a column that the differing site has edited since it was scanned. `scan approve` releases it.

**Test.** `consents.rs` in `crates/disclosure`. The sequences again allow a scan only one hold by the pair check for each site, and none that lists an approved pair.
