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
