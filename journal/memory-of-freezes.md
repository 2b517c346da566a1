# What a freeze remembers of earlier ones

Two rows of one variant can be subtracted whichever freezes they are of. Outside tests showed three ways in which a new freeze so gave one site's own rows, without a hold or that site's consent.
The rule is that no variant is opened both with and without a site whose dosages there are unchanged. Nothing here was timed at full size.

## Variants at which a site is outvoted

| option | outcome |
|---|---|
| follow each missing variant by its name | rejected: names do not survive a change of build, and a name cannot tell a corrected variant from one that a new secret limit has let pass |
| let the coordinator say which variants were missing | rejected: it could then take a site out of any row. Its word can only have a variant withheld |
| keep a checksum of every variant at each site | rejected: 72 MB for nine million variants, which a standby or a lost disk would lack |
| **record keyed checksums of the missing variants in the freeze** | chosen: the store's tables have them already, and the ledger keeps them |

Without checksums of the other variants, a site cannot tell a new variant from one that it has been part of. So once it has been scanned, whatever is newly outvoted is withheld.

A first design took any variant with a remembered checksum for missing. But two variants in perfect linkage have the same dosages, and all that a site does not carry have one checksum. So checksums that a sound variant shares are listed apart.
In the same list their place decides. In another, the coordinator names them, and they are withheld. So are variants whose REF has changed, and those of a freeze of 0.5.0 or of a lost key, which cannot be compared.

An outside test then wrote a site's file with its samples in another order, which changed every checksum, and six variants came back. Any batch or withdrawal does the same. So checksums are compared only while the samples stay.
After that a variant stays missing, unless its commoner allele has turned. That test also showed that two reduced scans of different groupings differ by a part of a group, which is now tested too.

A freeze of 0.5.0, followed at once by another build without lasting IDs, leaves nothing to follow the variants by. The upgrade therefore asks for one freeze before any change.

## Privacy groups

| option | outcome |
|---|---|
| each site remembers, by checksum, under which rules its variants were open | rejected on paper: one person's singletons all have the same checksum, so rare variants would close each other, and nothing is known after an upgrade |
| send every earlier freeze to the sites | rejected: about 2 MB for each, without end |
| after a division, no variant that was open may be fitted without a group | rejected: `--sites` and `reduce` would have no rows, though they are why groups are divided |
| a reduced scan withholds what the repeat on all sites withheld | not built: the repeat may be cancelled or cover one region, and every batch would write to each gateway's disk |
| **the coordinator sends bitmaps, and the freeze tests the sites' shares** | chosen: it covers earlier releases' freezes, and the message has the size of the list |

The test weighs each site by all of its people. After a division it has a margin of three, and only its coarse stage runs, so a variant that few or none of a group carry needs every group. That costs rows only in reduced scans.
Closing a variant costs it in every scan, so that test has no margin. A trait that weighs the sites far otherwise can get past either, which is [open](bugs/new-freeze-forgets-groups.md).
