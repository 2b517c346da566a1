# The memory of the largest site

**The problem.** In [the week at `9424d0bf`](where-the-time-goes.md#the-whole-week-at-9424d0bf) a worker peaked at 1.6 GB and a gateway at 3.0, against targets of 1 and 2.
A worker of 4 GB should also hold 256 scans of 210,000 people, and 64 of a million. It [offers room](slots.md) for 64 and 8. **All four targets are still missed.**

## Where it goes

The week's 30 scans ran on 24,000 variants at three sites, of which the largest had 198,000 people and two workers. These are resident MB from `/proc`, in one run each.
The second run returned freed memory at once (`MIMALLOC_PURGE_DELAY=0`), and so shows what is in use.

| | as it is | in use |
|---|---|---|
| a worker's mapped columns and rows | 722 | 722 |
| its heap | 383 to 397 | 288 to 302 |
| its peak, with the program | 1,143 to 1,148 | 1,057 to 1,076 |
| its system time, s | 2.0 | 5.3 |
| the gateway after the freeze | 283 | 200 |
| its peak while the scans were admitted and planned | 1,511 | 1,069 |
| while rows came, with a small window | 897 to 1,122 | 548 to 591 |
| its system time, s | 3.7 | 25.9 |

**A worker's designs are 812 MB by the replay's count, or 137 bytes a person and scan.** At 212,000 people they leave 150 MB of the target, and the scans' inputs and the program take most of that.
The other 400 MB at full size were not measured. By their limits, borrowed chunks, early reads and messages can take 128 MB each, and that week lent and awaited many chunks.

**A gateway's peak is its window.** That holds up to 1.7 million rows of about a kilobyte, beside the 0.9 GB that it takes here.
A job took about 16 s at the highest rate, so 138,000 rows a second need all of that window. Less memory therefore needs shorter jobs, or a smaller state for a row.

## What we tried

| option | outcome |
|---|---|
| Returning freed memory at once | It saves a worker 7% and the gateway 29%, for 14% and 72% more CPU time in this short run. The slow site cannot pay that. |
| [Designs in nameless files](../experiments/worker-memory/mapped-designs.patch), which the system can page out | See below. Not kept. |
| Covariates that all scans share, in place of each scan's own combinations | It would save about 40 bytes, [by an earlier estimate](workers-fixed-cost.md#the-start-and-memory), and leave a worker near 0.9 GB before its loans. It changes the sums' bits. Not built. |
| Rows of float64 as remainders of those of float32 | It keeps the bits, and saves 16 bytes by count. Every such read would then gather two rows. Not built. |

The replay ran that site's tasks three times with each mapping, side by side on a very busy machine. The replies had the same bits.

| in files | anonymous MB at the peak | µs a row |
|---|---|---|
| nothing | 1,044 to 1,065 | 101, 104, 109 |
| the rows of float64 | 790 to 802 | 99, 104, 112 |
| all rows and columns | 328 to 338 | 96, 111, 112 |

So files cost no more than the noise while their pages stay in memory. But they then save nothing, since the pages are only counted elsewhere. We did not run them under a limit.
Every chunk's first read streams every running scan's columns, so 256 scans would fetch about 3 GB from the disk for 3 s of arithmetic, by estimate, and their rows at random. People's values would also lie on a scratch disk.

## The roofline

With its inputs a scan takes about 146 bytes a person. After its working memory, a worker of 4 GB could hold about 110 scans of 210,000 people, and 16 of a million.
The targets allow about 62 and 38 bytes, and the first read's rounded columns alone take 47 to 68. No layout of today's sums meets them.

An analyst's scans [run 64 at a time](slots.md#passes-of-64), so at 210,000 people the room costs one analyst under 1%. At a million, 8 scans share each read of the genotypes, and a worker of about 18 GB offers room for 64.
