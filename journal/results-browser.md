# The results browser

**Problem.** [The first page](web-page.md) read and verified all of a scan's rows whenever it was opened. That took many seconds for 9 million variants,
and memory allowed two such scans at once. A table of traits, or a gene in every scan, would have needed them all. PheWeb has both, and was the model.

## What is stored

| option | outcome |
|---|---|
| Nothing; load the rows, as before | Kept for running scans and downloads. |
| Every column of every row | Not built. Even in single precision it takes about 27 bytes a variant, over half of what the ledger does. |
| Only p-values, with positions from the variant list | Not built. The list takes 2 to 3 s to load, and the first plot needs positions wherever a block spans a gap. |
| Position and p-value, with a dot's row from `cofit lookup`'s request | Built first. One row took 94 ms in each scan, because the ledger lists all of the scan's batches to find it. |
| **The same, with each batch's span and sequence number** | Chosen. One row takes 4 to 9 ms, and its signatures are checked. The file has 82 MB. |

An index is made by the code that already loaded a scan for viewing, so it holds only verified rows. Its checksums are keyed with the scan's id, state,
number of rows and approvals, the ledger's recorded losses and the program's version. That key is computed from the coordinator's status at every request.
An outdated file, another scan's file and a damaged one therefore fail the same test, and there is one remedy: make it again.

## When it is made

Making it at the first visit would leave that visitor waiting 16 to 19 s, and the table of traits empty. Making it always would charge that time and 0.7 GB
to consortia that never open the page. So the first sign-in makes the folder, and the coordinator indexes ended scans for as long as the folder exists.

## Figures

`bench/web.py`, with one scan of 9 million variants at 3 sites, on the embedded ledger. The machine (AMD EPYC, 32 cores) was shared, with a load of over 100.
The coordinator was restarted before each of the first four, but the files were in the page cache.

| | |
|---|---|
| making the index | 19 s |
| 20 analysts' requests at once, up to the first plot | median 0.20 s, worst 0.27 s |
| Chromium, from the link to the finished plot | 0.86 s |
| the first dot's row, which waits for the variant list | 2.7 s |
| the dots of a view, at any zoom | medians of 2 to 16 ms |
| a variant in all scans, by position and by ID | 4 ms and 290 ms |
| 1 Mb in all scans | 1 ms |

Not measured: many scans of that size, 14 sites' signatures, and PostgreSQL. A search by ID reads every ID, once however many scans there are.

## What the screenshots showed

The tests passed while the tables cut each model off after its first covariates, which hid the stratum, the one part in which a study's rows differ.
The tables now leave the covariates to a tooltip.
