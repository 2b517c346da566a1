# What a row costs a gateway

**The problem.** At full size the shared pass left each gateway 19 µs a row, 9 more in the network, and 2.4 to 2.9 GB. Two cores then carried 45,000 rows a
second, and the week needs 110,000. Its workers sent it 1.3 KB for each row. The profile was flat: a third in the allocator and page faults, a quarter in the series.

These are single runs of `bench/row_cost.py` at 4 sites and 20,000 people, on a machine with seven times as many threads as cores.

| change | µs a row | outcome |
|---|---|---|
| before | 13.8 | |
| one batch computes for each core; a job wakes once for a read; sums are cached without serialising them; glibc maps less | 14.0 | no gain here, where every process waits for a core anyway |
| and glibc's free pages are kept while the gateway is busy | 12.4 | replaced by the next |
| mimalloc, packed expansions and buffered reads under TLS, together | 10.3 | kept; peak memory rose from 420 to 557 MB, and the coordinator's from 55 to 124 |
| huge pages off at the gateway | 9.4, against 8.7 beside it | kept; 566 MB against 818, and an idle node 12 against 60 |
| expansions stay packed while a batch waits | 9.7, against 10.8 beside it | kept; the peak did not move in a window of 18 jobs |

On an idle AVX2 machine at 14 sites, 28,000 people and 12,000 variants, three runs took 10.3, 10.5 and 14.3 µs, against 16.8, 17.1 and 18.2 at `8e607596`.
That is 0.61 of it, and the target was a third. What is left is the series (a quarter), packing and masks (a fifth), and system calls for each round.

**A wrong guess.** The first profile had only eleven jobs, all in flight at once. It showed first touches of memory, and not the steady state.

**mimalloc** was [dropped twice](shared-pass.md), when the allocator was 6% of a profile that workers led.

**Packed expansions** have one rule: each number travels as its leading bytes. Float32 would have needed a case for each range. A job unpacks them only while it computes, so
the cache for restarts shares their bytes, and a worker cannot make the gateway allocate more than the task asked for.

**The window** counts a row as at least 140 bytes. Narrow fields had made uploads so small that its limit on bytes no longer bounded memory.

## Many sites and many variants

At 250 sites `bench/many_sites.py` gave the coordinator 385, 402 and 431 µs a row, against 1,167, 1,289 and 1,289 at `e75d93ed`, start included. That is 0.31, and the
target was a fifth. At 100 sites half of what is left is sending and receiving each round's messages, so only fewer rounds would help much.

With 3 million variants `bench/many_variants.py` gave gateways 249 to 313 MB, against about 300 at `e75d93ed`, and an export 639 MB against 560. A sorted list is no
longer copied, which hardly showed. Both would be far above 2 GB at 50 million. An export needs a table on disk, since it holds the list and 48 bytes for each row.

**A second attempt at 250 sites** gave 320, 335 and 388 µs a row, against 960, 1,014 and 1,050 at `e75d93ed`, in alternating runs on an idle AMD EPYC of 32 cores. That is 0.33,
so a fifth is still missed. The only change for it was that a site's task no longer polls its rare duties for every message, and no gain showed. At 100 sites the profile is flat: the
kernel 37%, tasks and links 16%, TLS 9%, the coordinator's own code 9%, signatures 6% and adding 5%. Fewer and larger jobs at many sites, or delaying writes to join them, were not tried.
