# A second reader's attack on polygenic offsets and site PCs

All consortia were simulated, with five sites, 1,500 to 13,000 people and 1,006 unlinked variants. No code was changed.

## Wrong rows and withdrawals: nothing found

- With both options, in strata and with halved males, 24 rows of four scans were within 1e-6 of statsmodels, given the offsets and PCs that the sites had saved.
- With offsets at under three sites, the scan said so, and had the plain scan's rows.
- Sixteen scans with both options met 32 random faults: killed gateways, workers and coordinators, and emptied gateways' disks. Every `BETA` equalled the undisturbed scan's.
- A running scan kept its own PCs through an unanalysed person's withdrawal, a rebuild, a later scan with new PCs, and a restart.
  A scan that analysed the person lost its offsets at once. When all had ended, no file of the site's nodes held the bytes of that person's first PC.

## Does a test fail without each rule?

Eleven rules were switched off in turn, and each time a test failed. Three of those tests are new, in `test_offsets_with_pcs.py`.

| rule | without it |
|---|---|
| offsets are limited | one person supplies a quarter of their site's squares |
| a small site has none | it has |
| three sites are large enough | the scan completes |
| chromosomes end where they did | the scan completes. The test damages the site's record, and sends no false request |
| other options and `strict` are refused | all six cases end otherwise, and three of them complete |
| three sites have offsets (new) | the general rule for offsets still refuses the scan |
| three of those carry each variant (new) | a row that two carry is published |
| `strict` refuses PCs | the scan is only held |
| PCs pass through admission | a duplicate's PC is used, and so are those of corrected genotypes |
| PCs leave out the withdrawn | the old PCs return, and no rebuild is asked for |
| outdated PCs are deleted (new) | the person's values stay on disk |

## Leaks

Each passes `standard`, and has a test in `tests/known_issues/test_offsets_and_pcs.py`. `strict` refuses both options.

- **A corrected person's other genotypes, with a correlation of 0.43.** A freeze changed 20 of their variants. Without offsets, the other rows did not move at all.
  That freeze needs an approver, and the site's consent to exposing those whose genotypes changed. One fit for each rebuild would only ask the same two again.
  PCs do need that rebuild too; what they then show was not measured.
- **One site of identical twins supplied 94% of the offsets' squares,** among five of equal size. The difference from the plain scan had a correlation of 0.54 with that site's
  score, where the plain row had 0.63. With more sites, the difference would show more than the row. A site with 87% of the people supplied 92%.
  `--offsets` has the same gap. Shrinking or dropping the offsets would leave the twins' inflation in every row.
- **One pair of twins, with a correlation of 0.60,** from ten PCs less two. Six pairs at a site of 300 shared their components, so nobody had a quarter of any.
  The pair's trait was over seven standard deviations out; at half that, it was 0.42. Sites' own files of PCs are checked in the same way.
  A limit on leverage would close this, but a limit of a quarter would probably hold ten PCs at most sites of 60 analysed people.

## Smaller findings

- `--info`, `--test wald` and `--full-newton` moved a binary scan's `BETA` by up to 1.1e-5. The likely cause is that a source score rounds the other way, so that the offsets differ.
  Neither that difference nor a further covariate's pointed to a person: the largest correlation among 3,300 people was 0.13, about that of chance.
- No attack was found on the public folds, by reasoning only. It would need the site's ids.
- Not tried: a changed client that misstates the autosomes in a freeze, and separating the sites' loadings from many traits' scans.
