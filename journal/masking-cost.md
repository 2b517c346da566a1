# What masks cost

`cargo run --release -p cofit-masking --example cost`, on one core of a 2.3 GHz Xeon with VAES. The machine was busy
(load 26 on 32 cores). Medians of nine, for one site; 7,168 words are 512 variants at 14 words each.

| sites | handshake | mask 1 word | mask 7,168 | mask 53,248 (worst) | open 7,168 | coordinator adds 7,168 |
|---|---|---|---|---|---|---|
| 3 | 0.7 ms | 2.6 µs | 35 µs | 0.17 (0.24) ms | 52 µs | 5 µs |
| 14 | 1.5 ms | 4.3 µs | 70 µs | 0.49 (0.58) ms | 27 µs | 23 µs |
| 30 | 3.3 ms | 7.7 µs | 144 µs | 1.0 (1.0) ms | 31 µs | 122 µs |
| 50 | 7.3 ms | 16 µs | 227 µs | 1.6 (1.7) ms | 29 µs | 235 µs |
| 100 | 11 ms | 24 µs | 459 µs | 3.2 (4.4) ms | 30 µs | 692 µs |

That is 0.63 ns a word for each peer, or 13 GB/s. Nine million variants at 50 words would cost a site 4 seconds with
13 peers and 29 with 99. So every pair has a mask: a sparse graph of neighbours would save seconds, and let a few
colluding sites isolate one. Signing takes 18 µs and verifying 58.

## A key per round

Each header gets its own AES key for each peer. The alternative was one key schedule per epoch, with the header cut
down to a nonce, where a collision would reuse a mask. The one-word column shows that all per-round work is 0.24 µs a
peer, 5% of an ordinary round, so the alternative was not built.

## The wrong guess

The first version made 7.3 GB/s. We blamed the additions, which were compiled for SSE2 only, and moved them inside
the AES back end, where they get its vector width. Three alternating runs each, at 100 sites:

| | mask 7,168 words, µs |
|---|---|
| first version | 765, 760, 756 |
| additions inside the back end | 788, 780, 816 |

No gain. It was also a trap: it assumed that a back end's stride divides 64 blocks, and the 256-bit VAES one takes 30,
so on those processors some words would have gone out unmasked. The tests, on this processor, could not have seen it.

A profile showed the real cause: the library's load of each 64 blocks was a call and a copy, because it had landed in
another codegen unit. Again alternating, on a busier machine:

| | mask 7,168 words, µs |
|---|---|
| first version | 1,300, 799, 787 |
| thin LTO | 924, 753, 916 |
| one codegen unit for the crate (chosen) | 459, 439, 439 |
