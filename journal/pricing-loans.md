# What a loan costs

**The problem.** At full size, the slow site's 37 workers lent one in six chunks of `diverse` to each other, although none of them lacked work. Such a chunk has 50 MB, and the rule counted only rows.
The system took 13 to 23% of two sampled workers' time. We guessed that loans cost a tenth of the week.

**The limit.** Workers whose speeds are spread from 0.67 to 1 must lend about 5% of the chunks. A copy must pass through TLS and a socket once at each end.

## The copy

A chunk travelled as one message. Its lender made two fresh copies of it and its borrower over three, and most of the cost was their page faults. It now travels in pieces of a megabyte, each with the chunk's table.
The borrower verifies each piece and puts it in its place, and the gateway passes it on at once. So no request or reply waits behind 50 MB either.

[A small program](../experiments/lending-model/copy_cost.rs) sent eight chunks of 50 MB over TLS, on a busy machine. One piece makes the same copies as the old message. These are nanoseconds of CPU for each byte.

| records in a piece | lender | borrower |
|---|---|---|
| 128, as before | 2.11, 2.25, 2.35 | 2.38, 2.34, 2.71 |
| 8 | 0.94 | 1.17 |
| **2, which is 0.8 MB** | 0.79, 0.81, 0.82 | 0.79, 0.82, 0.84 |
| 1 | 1.12 | 0.88 |

## The rule

An idle worker is not idle: it reads its own chunks ahead, which costs no copy. It used to borrow as soon as any queue was three requests long, and such queues come and go by chance.
Its stock of chunks is the sum of all its leads and lags, so it now borrows only once that has four chunks, unless the holder is known to be slow or its queue is four times as long.

We ran the real scheduler in virtual time with 37 [model workers](../experiments/lending-model/reading-ahead.patch) that read ahead and keep first reads, for 1,000 jobs of `diverse`, 80 at a time.
Each cell has the percentage of the workers' capacity that became rows, from start to end, and then that of the chunks that were lent. These are single runs, and differences below one point are noise.

| | even | from 0.67 to 1 | from 0.75 to 1.25, changing | two at 0.38 | one at 0.05 |
|---|---|---|---|---|---|
| before | 97.7, 6.1 | 96.1, 13.7 | 95.9, 14.7 | 95.9, 13.2 | 11.2, 9.5 |
| the cheaper copy alone | 98.5, 5.5 | 97.5, 12.0 | 96.8, 13.1 | 97.0, 10.4 | 57.5, 5.0 |
| **that, a stock of four, the price, and the oldest first visit** | 98.5, 1.2 | 97.2, 7.1 | 98.0, 6.1 | 98.5, 4.9 | 87.5, 3.3 |
| that, and the holder leaves a lent chunk to its borrower | 98.3, 1.6 | 97.2, 6.7 | 97.8, 6.1 | 97.9, 4.4 | 88.5, 3.5 |
| the fourth line without the stock | 97.3, 10.0 | 96.7, 13.9 | 96.6, 16.0 | 96.6, 14.0 | 91.1, 7.1 |
| the fourth line with the newest chunk, as before | 97.7, 2.9 | 97.9, 7.1 | 97.0, 6.9 | 97.7, 5.1 | 82.0, 3.6 |
| the fourth line with first visits only | 98.3, 1.6 | 97.0, 6.0 | 98.0, 6.1 | 97.4, 4.5 | 88.5, 3.5 |
| the fourth line, with no loan while the borrower's chunks are in use | 98.1, 1.7 | 95.1, 8.3 | 95.5, 7.9 | 96.2, 5.7 | 83.1, 3.0 |

The model's old rule lends about as much as the full size did. **So our guess was wrong: in the model, loans cost two or three points, and not ten.** Half as many are now made, each at a third of the cost, which gains one or two points.
With chunks of 9 MB the gain is about one. Only a nearly stalled worker gains much, since it could not even copy its share. We had also suspected that borrowers lose first reads when they make room. The model repeats about 1% of them, under any rule.

A loan must now save its holder 3 ns for each byte, by rough costs of each kind of task. That stops the loans of a lone scan of `diverse`, whose chunk is quicker to fit than to copy. It changes little for a week.
The gateway learns the chunks' size from the loans, so its first loan is not priced. A first form guessed that size, and then never lent and never learnt if the guess was too high.
Another first form made every worker without a stock wait long, which failed the tests whose workers never read ahead.

**The new rule has not run at full size.**

**Small messages** were suspected too. A profile of all 37 slow machines at full size gave the whole kernel 3.7% of their time, with the loans and the store's reads. So requests for fits were left as they are.
