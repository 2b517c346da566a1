# How long has each target been fuzzed?

A finding is a panic, an overflow, a hang, or over 600 MiB allocated for an input of at most 4 KiB.

These are the last runs, each process on a core of its own. They were made on release 0.1.0, and the code added since has had only the short runs below.
**None had a finding.** [Earlier runs had several](attacks-and-fuzzing.md#fuzzing), all fixed.

| target | reads | commit | processor minutes | inputs |
|---|---|---|---|---|
| `plink` | PGEN, BED and their lists | f3c6bd9 | 14 | 12,531,407 |
| `bgen` | BGEN and its sample file | f3c6bd9 | 14 | 14,596,083 |
| `vcf` | VCF, gzip and BGZF, for dosages and haplotypes | f3c6bd9 | 14 | 2,522,439 |
| `bcf` | BCF, likewise | f3c6bd9 | 14 | 6,954,815 |
| `tables` | phenotypes; variant lists, as text and packed | f3c6bd9 | 14 | 3,344,628 |
| `offsets` | REGENIE's predictions | f3c6bd9 | 14 | 5,151,139 |
| `settings` | the charter, key files, withdrawals, each role's settings, ledger URLs | f3c6bd9 | 14 | 2,797,322 |
| `options` | every command line; the options and lists of `scan submit`, resolved | f3c6bd9 | 14 | 848,540 |
| `exports` | TSV, packed TSV, GWAS-SSF and provenance, for `verify` | f3c6bd9 | 14 | 5,581,675 |
| `parquet` | Parquet, for `verify` | f3c6bd9 | 29 | 5,344,782 |
| `model` | a panel's model; genetic maps | f3c6bd9 | 12 | 780,707 |
| `release_log` | the custodian's record of releases | f3c6bd9 | 11 | 369,717 |
| `store` | a store's index and records | f3c6bd9 | 14 | 1,387,928 |
| `imputed` | a chunk from an imputing worker | f3c6bd9 | 14 | 1,680,892 |
| `ledger` | the SQLite file, and restoring from it | f3c6bd9 | 10 | 231,656 |
| `entries` | the ledger's entries, in a running coordinator | f3c6bd9 | 14 | 125,285 |
| `history` | a gateway's history of scans and ledger position, in a running scan | 4efc9fe | 50 | 171,916 |
| `messages` | frames, as each kind of message and signed record | f3c6bd9 | 14 | 17,748,044 |
| `tasks` | designs, tasks and their answers, through the kernels | f3c6bd9 | 14 | 14,391,179 |
| `worker` | a gateway's requests, in a running worker | f3c6bd9 | 14 | 1,910,573 |
| `responses` | a coordinator's answers, in an analyst's client | f3c6bd9 | 14 | 2,199,578 |
| `requests` | any model that an analyst can sign, through a whole consortium | 4efc9fe | 10 | 101,697 |
| `links` | one frame of a freeze or a scan, altered or replayed, in a whole consortium | 4efc9fe | 10 | 28,843 |
| `totals` | a lying site's totals, through admission and the fits | 4efc9fe | 10 | 54,019 |
| `web` | HTTP requests to the web page | f3c6bd9 | 14 | 6,008,463 |

`store`, `imputed`, `tasks`, `worker`, `model`, `plink` and `requests` also ran for 15 minutes under the address sanitiser at f3c6bd9, without a finding.
`tasks` and `worker` ran again for 11 minutes each at 3384b04, after the kernels' last change, also without one.

After release 0.2.0, eleven targets ran for under a minute of processor time each, without a finding. That shows little. They tried 14,000 to 47,000 inputs
in `settings`, `options`, `messages`, `exports`, `responses` and `tables`, and 190 to 400 in `links`, `entries`, `history`, `requests` and `commands`.
The last is new: it edits and then signs an analyst's cancels, resumes, rebuilds and other requests, and models with expressions, filters and site covariates.
At `3b1895d`, all 26 targets ran for five minutes each on a busy machine, which gave each one to five processor minutes, again without a finding.

## What the runs do not show

The targets that run whole nodes try few inputs: the last fault in `history` took about an hour of processor time to find, so ten clean minutes show little there.
Their consortium has three sites in one group, so no reduced set is fuzzed. The following are not fuzzed either: what libraries alone decode (TLS, PEM, PostgreSQL's protocol), the
pipe between a coordinator and its embedded ledger's helper process, the request line of the metrics port, the custodian's chunk numbers, the requests to an imputing worker, and the lists
that `cofit synth` and `cofit local` read.
