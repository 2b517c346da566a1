# The time of a freeze

**The problem.** [A freeze took 16 minutes](bugs/freeze-takes-sixteen-minutes.md) at full size, with most machines idle. What it finds had to stay the same, bit for bit.

**The limit** is the two reads of the store: all records for the census, and the common variants' again for their linkage. The first alone once took two minutes.

## What changed

| change | why it helps |
|---|---|
| A small store's queries take a sixteenth of a slot, and a pass keeps 1,024 chunks submitted without a barrier. | A worker of one thread has 48 chunks in flight, and not 3. |
| The frequencies come with the summaries. | It is one pass fewer. |
| One round has a block's two votes on frequencies, and the vote on the linkage of the third block before it. | There are 141 rounds for 414, and the workers measure three blocks ahead. |
| Four blocks are searched for reversals at once, on other threads. | The search is most of a gateway's 8 µs a variant. |
| A worker rounds dosage codes as integers, and counts bits with the processor's own instruction. | The smallest site's one worker does this for every common variant. |
| Patterns are compared only if their sizes allow a match, and in vectors. | The merge was bound by counting bits without that instruction. |
| A pattern travels as a list of people if it is sparse, and once if both lists have it. | By estimate the largest site's workers sent 11 GB of patterns, and send 2. |

`bench/freeze.py` alternated `79573d56` and this change three times, with 80 ms round trips on a busy Xeon. All freezes found the same patterns and set the same variants aside. The changes were measured only together.

| | before, s | after, s | workers' CPU before, s | after |
|---|---|---|---|---|
| 4 sites, 2,400 people, 800,000 variants | 25.6, 23.2, 23.4 | 13.6, 11.4, 11.9 | 26.1, 27.3, 25.4 | 19.2, 19.0, 19.3 |
| 3 sites, 400,000 people, 12,000 variants of hard calls | 13.2, 13.5, 12.4 | 9.3, 8.9, 8.0 | 14.8 | 8.5, 8.6, 8.1 |

One machine has no delay between a gateway and its workers, so these runs do not show the first change. Most of the second cohort's time is fixed: the sample of variants for admissions, and the survey.

## Not built

| idea | why not |
|---|---|
| Many chunks in one request | Failures, repairs and copies of overdue requests all go by chunk. More requests in flight hide the same delay, and the link joins their frames. |
| Merging patterns at the workers, or in a tree | The merge is greedy, so its outcome depends on the order. The patterns would then depend on the shards, and the rules for rows depend on them. |
| Finding patterns during the votes | They must leave out the variants that the votes set aside, and nearly every site has a few of those in a whole genome. |
| One pipeline from the census to the linkage, so that the second read hits the page cache | It would save that read at large sites. The census numbers its sets of holders over the whole list, and was left as it is. |

## A second reading

A second model got the same stored patterns from both programs, also with uneven shards and with workers that were killed or paused. None of its freezes set a variant aside.
It found that the gateway could now hold the patterns of 1,024 chunks, and estimated 2.8 GB for 212,000 people with a tenth of their calls missing. That is 256 chunks again, as it was before. The full-size freeze was timed with 1,024.

## Overlapping the steps

**The problem.** Nine million variants still took four minutes. At full size, 2.5 million took 7 s for the list, 17 for the census, 25 for the votes and 13 for the patterns, one after the other.
The census and the votes waited for the smallest site's only worker, and the patterns for the largest gateway. A pass for checksums had been added since, at every site with an outvoted variant.

| change | why it helps |
|---|---|
| The first pass starts at once, and the census follows it block by block. | Reading the list's file twice, the history and the census's rounds all happen while the workers read. |
| The first pass brings the checksums. | It is one pass fewer, for 8 bytes a variant on the gateway's disk. |
| The patterns follow the vote, 2,048 chunks at a time, and are saved as a step. | The largest gateway merges while the smallest worker measures. The records should still be in the page cache. |
| A small store answers up to 16 queries in one run. | A query cost about 100 µs in waking threads and sending packets. |
| All slices' linkage is measured at once in vectors, and the whole sample's counts are their sums. | It takes under half of the bit counts, and a sixth for variants without missing calls. |
| The search for reversals works in place and in vectors. | It copied 6 KB for each variant and pass. |
| The list's Merkle tree is hashed on all cores. | The analyst, the coordinator and the gateways each hashed it on one. |

The earlier table rejects finding patterns during the votes, since they must leave out what is set aside. But that is known block by block: it is the outvoted variants at a site without rows, and otherwise
follows from the checksums. The search is used only if its chunks prove to be exactly the final ones, so a wrong guess costs only time.

These are CPU seconds for 300,000 variants at three sites, in turns on a very busy machine, with each worker held to one core. The patterns were the same in all runs.

| | workers of 5,100, 2,400 and 1,500 people | their gateways |
|---|---|---|
| before | 3.14, 2.86, 2.58; 2.88, 2.62, 2.33 | 2.91, 2.69, 4.46; 2.62, 2.55, 4.25 |
| all but the runs of queries | 2.83, 2.14, 1.86; 2.39, 2.09, 2.06; 2.40, 2.09, 1.97 | 2.28, 2.20, 2.93; 2.07, 2.05, 2.93; 2.10, 2.03, 2.93 |
| **all** | 2.00, 1.52, 1.37; 1.93, 1.57, 1.32; 1.74, 1.45, 1.23 | 1.87, 1.76, 2.60; 1.75, 1.75, 2.59; 1.79, 1.78, 2.61 |

The old and the new search gave the same bits on 300 random stretches. A test compares the linkage with a plain computation.

**The gateway is sent no less.** Which of a chunk's patterns are chance depends on all the chunks before it, so leaving any out would change the greedy merge, and with it the rules for rows. Lists of people already take about a byte each.

A list of 2.5 million variants ran once at three sites with 900 people in all, with 80 ms round trips and a load of over 200 on 32 cores. It took 56 s before and 31 s after, and the workers' CPU fell from 38 s to 22.
Both programs found the same patterns and kept the same 616 variants aside. So did a freeze during which two gateways and two workers were killed.

**What stands in the way.** None of this has run at full size. We project two to two and a half minutes for nine million variants:

- The smallest worker still spends about 6 µs on each variant. Picking the sample's codes and decoding take over a quarter of that, and the limit on carriers a tenth.
- The vote begins only when the census has ended, so a store that exceeds the page cache is read from the disk twice. That matters most for dosages of two bytes. One pipeline would need a census that can be read while it grows.
- The vote's 141 rounds are serial, and a gateway prepares each only after the last. Two blocks in a round would save about 7 s, and double the distance at which the patterns follow.
- The analyst and then the coordinator each read and hash the list before any site begins.
