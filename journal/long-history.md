# The cost of a long history

The example `workload` of `cofit-disclosure`, with `standard 6000 10020 1 unapproved`, checks thirty scans at a time at 14 sites. These are the milliseconds at the largest
site, on one thread of a busy machine. Neighbouring jobs differed by up to four times.

| scans so far | 300 | 1,200 | 7,500 | 8,100 | 10,020 |
|---|---|---|---|---|---|
| before | 70 | 189 | 697 | 1,800 | stopped |
| with step 1 | | 133 | | | |
| with both | 37 | 50 | 323 | 395 | 351 |

The numbers of holds by cause were the same in all 28 reports up to 8,100 scans.

1. **The sets of people and their factor stay in memory.** The factor is saved when it has grown by a sixteenth, or has lost a saved column. Our guess that this
   was most of the cost was wrong. It takes an eighth of a byte for each person and set, and up to four bytes times the square of the number of sets.
2. **Each column lists once the pairs that are not plainly different.** Unpacking every pair's totals for each of several verdicts had been 38% of the profile.
   A site also finds by digest which entries it must really compare. No round changes.

**The target is missed:** a scan costs 12 ms after 10,000 others, ten times as much as at first, and a job sends 6.4 MB instead of 0.5. An entry that is like one column of a job
is still summed with all of them, and a new set of people is counted against every earlier one. A flat cost needs other rounds, in which equal entries form one class.
