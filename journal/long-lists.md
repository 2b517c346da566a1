# What do thousands of scans cost the page, and 50 million variants a look-up?

A stress test of 0.4.0 found three costs that grew with a whole list where only a little of it was wanted. Each was measured again at `79573d56` before it was changed, and none had moved.
All figures are single runs on a machine with three busy threads for each core.

## The page

Every open page asked for every scan's whole status once a second, and the table of traits for every headline too.

| design | verdict |
|---|---|
| Compress the answer | It gains a constant, and costs the coordinator more. |
| Send a page of the list | The table of traits sorts and filters all scans in the browser. |
| Send the scans that have changed | A queued scan's status changes every second, since it names the slowest site. And 256 running ones take 250 kB. |
| **Send the fields that have changed, of those that the lists show** | Chosen. Only the scan that is open gets its whole status. |

The coordinator keeps one copy of each list, with a version on each field, so it holds nothing for each page. The sites' table goes the same way, since 250 sites alone took more than the target.

`bench/polling.py`, with 2,500 scans and the table of traits open:

| kB a poll | before | after |
|---|---|---|
| while they run: mean; most | 2,528; 3,022 | 8.7; 28.9 |
| once they are complete | 3,022 | 0.3 |
| a page's first poll, then | 3,022 | 1,678 |

A poll still costs the coordinator 0.11 CPU s, as before, since it builds every status to compare it.

## The first look-up

A coordinator hashed the list's whole Merkle tree at each start, at two hashes for each variant. It had done so at the freeze already, to check the list.
The freeze now stores the hashes of the tree's blocks of 512 to 1,023 variants as a document, which is about a hundredth of the list's size. They are used only if they give the signed root, so they need no trust. An earlier freeze is hashed as before.
Hashing on all cores was rejected, since it would take them from running scans just after a takeover.

## `scan loci`

It kept every row and the whole list, at about 70 bytes a variant. A table in a temporary file would have left the list, which alone exceeds the target of 1 GB at 50 million variants.
It now verifies every batch, keeps the significant rows and one bit for each variant, and then fetches only those variants with their proofs. `--stepwise` still reads everything, since it needs each locus's other rows.

| | variants | before | after |
|---|---|---|---|
| the first look-up after a coordinator's start: seconds; its CPU seconds | 5 million | 4.1; 3.8 | 1.3; 0.85 |
| `scan loci`, peak MB | 5 million | 643 | 286 |

[Another page](growth-targets.md#50-million-variants) has both at 50 million variants.
