# Look-ups slowed a week fivefold if one gateway was short of CPU

**Status.** Fixed. No release had it.

**Found by.** [A run at full size](../the-hard-week.md#look-ups), the first with striped links.

**How it showed.** During four look-ups in a row, the week fell from 150,000 rows a second to about 24,000. Every site uploaded 7 Mbit/s, and the jobs waited for a gateway whose host took half of its cores.

**Cause.** While a look-up runs, a link's window follows the round trip. We infer that this machine's delays passed for a queue, so the window shrank to its least size of 100 kB, which carries about that rate. The window itself was not recorded.

**Fix.** The least window is 300 kB, which carries 30 Mbit/s at 80 ms. Such a machine can still slow the week during look-ups, to a projected 70,000 rows a second.

**Cost.** On a link of under 30 Mbit/s, a look-up's rounds wait behind a longer queue: 160 ms at 10 Mbit/s, by count.

**Test.** `a_machine_that_delays_every_piece_still_carries_a_week` in `crates/transport`.
