# What a peer can make a node hold

Every queue had a bound, and the product of the bounds was still terabytes.

| who | how | before |
|---|---|---|
| anyone with a link | an empty string is one byte on the wire and 24 in memory | 6 GiB from one frame |
| a coordinator | 256 copies of a signed request; 8,192 batches, each keeping its rounds and its own segment's model | no limit in bytes |
| a site | answer each of 1,024 jobs first, with 256 MiB, which is kept as the running total | 256 GiB |
| an analyst | any number of links, each with a large frame begun or a gigabyte of unread answers; requests, which are kept for ever | no limit |
| an analyst | a column name of many megabytes, which the search for near misses makes a matrix of | gigabytes at every gateway |

These figures are arithmetic. The tests run smaller versions, under an allocator that counts.

## Decoding

| way | why not |
|---|---|
| a limit on each field | every new field is a new hole |
| a ratio of memory to bytes | honest sample ids swell about sevenfold and withheld rows far more, so it would have to be as loose as no limit |
| a smaller frame limit | a census of 50 million variants is one message |
| a wrapper round the deserialiser that counts each element's size (chosen) | 4.2 to 4.6 ns a number instead of 3.5, on a busy machine |

## What is kept

Lower counts would not do: 256 small plans are harmless and 24 large ones are not. So bytes are counted, against one allowance for each peer.

Refusing the job that goes over was the first plan. But a job that is already under way cannot be refused without a new way for a sum to fail, and its
memory is not freed until the coordinator says so. Ending the link frees everything at once, by the one path of recovery that there is, and a broken epoch
already narrows the window. Estimating a batch's memory from its columns was dropped too: most rounds are light, so the estimate would have cut off honest
scans. A job counts twice its largest upload.

The first version failed its own test, 107 MiB against 110 with no limit: a link that had been ended went on filling its frame for the two seconds that it lingers.

Four scans together at three sites of 30,000 people in all, with the gateways' limit lowered (one run each, busy machine):

| `peer_memory_mb` | seconds | epochs | results |
|---|---|---|---|
| default, 200, 60, 30, 15, 13 | 6 to 7 | 1 | the same bytes |
| 11 | 11 | 8 | the same bytes |
| 9 | 41 | 42 | the same bytes |
| 8, 7 | stopped at 60 | 58, 59 | nothing published |

The gateways' resident memory was about 60 MB in the first row, so an honest coordinator is counted at a small part of what a gateway takes anyway.
Nothing was run at the growth case. There a census counts 150 MB and its packed form, and 24 scans' models at a site of a million people 2.5 GB.

## How exact the count is

A node's count of this memory is approximate. `testing/attacks/tests/protocol/memory.rs` runs six attacks under an allocator that measures the true peak. With a limit of
16 MiB they reach 19 to 34 MiB, including the attacker and all other nodes. Without a limit they reach 103 to 139 MiB before the attacks end. The requests that one analyst has ever submitted count against a second allowance of the same size, after which submitting is refused. `peer_memory_mb` must also exceed the largest entry of the ledger's log.
