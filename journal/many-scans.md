# Why a gateway grew with every scan

## The problem

A prototype figure for release 0.1.0: over 900 scans a gateway grew by 0.3 MB a scan, and a small scan came to take twice as long.
The disclosure checks have been replaced since, so `bench/many_scans.py` measured it again. It runs 900 scans under the
`standard` policy on 4 sites, 4,000 people and 100 variants. Every scan has a new trait, which is the worst case for the history.

## What was measured

These are development builds on a busy 32-core machine, so the times show only the absence of a trend. Other work changed
the nodes between the rows. Memory is the largest gateway's anonymous resident set.

| | MB after 10, 110, 510 and 910 scans | kB a scan from 510 on | seconds for a scan, first and last |
|---|---|---|---|
| at first | 34, 76, 87, 94 | 18 | 0.93, 1.05 |
| with at most 64 parsed columns | 38, 97, 126, 128 | 6 | 0.73, 0.83 |
| and unchanged files only hashed | 13, 26, 34, 39 | 14 | 0.89, 1.05 |

## Two wrong guesses, and two causes

The first suspect was the history of scans, but a gateway grew by 21 kB a scan under the `none` policy too. The second was the
allocator, but it grew as fast with a single arena. A heap profile of 40 scans of *one* trait showed no growth at all, which pointed to the
phenotype table. It kept every column that it had ever parsed, at 8 bytes or more a person. It now keeps the last 64.

The allocator did explain the steep start. Every job read the whole phenotype file to see whether it had changed, on whichever thread
was free, and each thread's arena kept that buffer. The file is now hashed in pieces, and read whole only if it has changed.

## What remains

The last row still grows by 14 kB a scan, or 22 MB a year at 30 scans a week. The history must grow, because the pair check compares each
new column with every earlier one. How much of the 14 kB is the history, and how much the allocator, was not measured. A gateway's CPU
time for a small scan went from 52 to 69 ms. The coordinator keeps every request, and grows by 6 kB a scan.
