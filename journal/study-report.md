# A study's report

`study report` adds no statistic. Its tables have the cells of `scan loci`, `scan coloc`, `scan genes` and `fit`, and a test compares them cell by cell. The GWAS Catalog's validator and its metadata schema accept the deposit, also with `info` and for one sex.

| question | answer, and why |
|---|---|
| How many scans are in memory? | One. A table keeps only its text, and takes the union of the scans' columns. |
| Why is `--coloc` an option? | It keeps every signal's Bayes factors until the end, about 50 kB each in a dense list, and its pairs grow with the square of the traits. |
| What if the folder has files? | It is refused, unless its index is this study's. A repeat that would leave an earlier `signals.tsv` beside new loci is refused too, since deleting could lose a last copy. |
| What if a scan is held or has failed? | The others are written, the index and `traits.tsv` name it, and the command fails. A model that can never have a search, such as one with `--coding`, gets only a note. |
| Why has the deposit no sidecar? | That holds every row, and may name an approver. |

## What remains

The scans' searches for signals run one after another, although each search runs all its loci together. With many traits, running the searches together would shorten the wait, but would hold all their rows at once.
The report has no table of each site's people, because the sites' own means are what the masks hide.
