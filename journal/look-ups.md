# What a look-up waits for

A scan of 2,000 variants took 20 to 29 s in the first release (a prototype figure). The aim is 8 s from
submitting to the exported file, at 80 ms from the coordinator, on a freeze of 9 million variants.

## The variant list

`--region`, `--condition` and the export each downloaded and parsed the whole list, and the export also hashed it.

- **Keep the list at the analyst's.** Parsing and hashing would remain, and so would the first download. Not built.
- **Have the coordinator send an excerpt** (chosen). The freeze already has the root of a Merkle tree over the
  variants. The coordinator keeps one list with the hashes of its larger subtrees, and the proof that it sends is
  the one that the export's sidecar needs. The variants just outside a region show that none was left out.

A search by ID cannot be proved complete. A dishonest coordinator could hide that two variants share an ID, but
the one that it returns does have that ID, and the request names it by position and alleles. `--extract` without
`--region`, `--offsets` and `--x-males` still fetch the whole list, and so does the export of an unfinished scan.

## Precedence

A look-up's tasks have their own queue at the gateway, their own slots at each worker, and their own threads there.
They still share the site's one connection to the coordinator. Their time during other scans has not been measured.

## The rounds

`bench/look_up.py` has three sites, 9,000 people and 11 covariates, under the standard policy. The table is from
a site's audit log, before the empty second round of a gathering was removed, which saves four of these rounds.

| job | serial rounds |
|---|---|
| admission | 20 |
| null fit | 19, or 21 with `--condition` |
| the slowest batch | 19 to 21 |
| variants that need Firth's fit, if there are any | 81 to 87 |
| quality control | 5 |

Twenty look-ups, half of them with `--condition`, ran on a development build while the load average on 32 cores fell
from about 250 to 130. Nine took 6.5 to 7.9 s, and seven took 8.2 to 10.9 s. The four with a row for Firth's fit took 17.0
to 27.5 s. Submitting and exporting took about a second each. The slowest was the first, which followed the coordinator's
start and waited 10 s for the list to load, although the coordinator begins that unasked.

So the aim is missed, and by far when a row needs Firth's fit. Half of that fit's rounds only count the sites
whose sums are out of range ([why](counting-every-site.md)). Proving a range for the loss would remove them.
