# A study's report

`study report` adds no statistic. Its tables have the cells of `scan loci`, `scan coloc`, `scan genes` and `fit`, and a test compares them cell by cell. The GWAS Catalog's validator and its metadata schema accept the deposit, also with `info` and for one sex.

| question | answer, and why |
|---|---|
| How many scans are in memory? | One, and those whose searches are running. A table keeps only its text, and takes the union of the scans' columns. |
| Why is `--coloc` an option? | It keeps every signal's Bayes factors until the end, about 50 kB each in a dense list, and its pairs grow with the square of the traits. |
| What if the folder has files? | It is refused, unless its index is this study's. A repeat that would leave an earlier `signals.tsv` beside new loci is refused too, since deleting could lose a last copy. |
| What if a scan is held or has failed? | The others are written, the index and `traits.tsv` name it, and the command fails. A model that can never have a search, such as one with `--coding`, gets only a note. |
| Why has the deposit no sidecar? | That holds every row, and may name an approver. |

## Searches take turns

The scans' searches for signals first ran one after another, so each of a scan's steps waited for an admission, a plan and a batch of its own. Now up to 16 searches take turns: the command waits for one's steps, submits its next, and turns to the next search.
The sites gather the waiting steps of all of them into their admissions. The order of submission does not depend on timing.

Twelve scans of [the trial's ten sites](a-paper-from-the-manual.md) needed 485 steps. Each run had a new consortium on loopback, on a machine whose load average was 90 to 210, and the runs alternated. "One at a time" is `scan loci --stepwise` for each scan, and then the report.

| searches | seconds | the nodes' CPU seconds |
|---|---|---|
| one at a time | 281, 227 | 446, 531 |
| taking turns | 135, 114 | 345, 376 |

A third pair was not run. All four gave the same leads and sets, and estimates within 1e-7. The sites now spend about 0.75 CPU seconds on a step of 300 variants. In the trial, 84% of the nodes' time was the gateways', and it has not been profiled.

A search needs its scan's rows at the end, for its leads' cells. Large scans lie in the temporary folder and share one variant list, and no more are read once the running searches have 40 million rows. That makes five at a time with nine million variants.
Reading each scan twice would lift that limit, and double the time that is spent on reading.

## What remains

The report has no table of each site's people, because the sites' own means are what the masks hide.
