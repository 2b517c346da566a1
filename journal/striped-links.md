# Striped links

**Decision.** A link between a gateway and a coordinator sends its messages in acknowledged pieces. Short ones overtake long ones, and the pieces go by up to 64 connections if lost packets hold one back.
The code is in [`link/striped`](../crates/transport/src/link/striped/mod.rs). Workers, analysts and the simulation keep the plain link.

## The problems

At full size, one site with 1% loss, 80 ms, packets of 1,500 bytes and CUBIC carried 1.4 Mbit/s, where the week needs 26 to 40 each way. On links that were 80% full, a look-up's round took 270 to 390 ms, although TCP's own round trip stayed near 100.
So that queue was at the sender, and [pacing](look-ups.md#the-queue-was-in-the-network) at 1.5 times the recent rate cannot empty it beyond two thirds of a link.

| option | outcome |
|---|---|
| Ask for BBR on the socket. | Stock Linux neither loads it nor lets an unprivileged process choose it, and it would not reach beyond a proxy. Not built. |
| QUIC | It needs a firewall rule for UDP, and passes no `CONNECT` proxy. Not built. |
| One ordered byte stream over many connections | At 30 Mbit/s there are 25 losses a second, and each would hold up every later message. Ruled out on paper. |
| Whole messages over many connections | A megabyte would still take six seconds. Ruled out on paper. |
| Always 64 connections | That is 16,000 sockets at 250 sites, and harms a full line, as measured below. |
| **Pieces, and more connections only while they help** | Built. |

## The rig

[`bench/wide_area.py`](../bench/wide_area.py) now also loses packets, and sets their size and the congestion control. The [`rounds` example](../crates/transport/examples/rounds.rs) sends the week's sizes over one real link behind it, without computing.
Its figures are single runs of 8 to 30 s, with a load average of 40 to 100 on 32 cores. **The relay needs half a core for 60 Mbit/s.** We at first ran eleven at once, and took their 40 to 45 Mbit/s for the link's limit.

## Loss

| CUBIC, 1,500 bytes, 100 Mbit/s | Mbit/s each way | a small round, ms | a job's round, ms |
|---|---|---|---|
| 20 jobs that pause 0.5 s a round: no loss, plain link | 40.8 | 126 | 142 |
| no loss, striped | 40.3 | 117 | 143 |
| 1% each way, plain | 1.7 | 17,000 | 16,400 |
| 1% each way, striped | 32.0 | 136 | 312 |
| 60 jobs without pauses: no loss, plain | 82 | | |
| 1% each way, striped | 62 to 67 | | |

Through tinyproxy, with the loss beyond it, the 20 jobs got 22 Mbit/s. So did a direct link beside them, at a load average of 230.

- **Acknowledgements go by four connections of their own,** three times each. On a piece's own connection they waited behind each loss of the other direction. With equally loaded relays, that raised the pieces carried from about 6.5 to 9 MB/s.
- The gain then went into repeats, 400 a second, of pieces that were only queued. **A piece now gets five round trips while new ones wait,** and two otherwise. Repeats fell to between 0 and 130 a second.
- Two, three or four pieces for each connection could not be told apart in that noise. Nor did repeating after 1.3 round trips shorten the rounds.
- A window that grows half as fast again gave 71 Mbit/s against 67, but 17 against 20.5 on a lossy line of 30. We kept the slower one.

**The first rule for opening connections was wrong.** It asked only for losses in three of eight seconds, a late message, and under 32 Mbit/s in those seconds. Sound lines of 50 Mbit/s that were three quarters full met that, and 64 connections then carried 24 and 27.5 Mbit/s where one had carried 32 and 38.
The sockets' round trips could have told a queue from random loss, but not behind a proxy or with jitter. So the link now [tries](../crates/transport/src/link/striped/trial.rs) the connections, and closes them unless they carry half as much again. It does not even try if it has reached 32 Mbit/s in any round trip of the last eight seconds.
Four full lines of 30 Mbit/s then carried 0.92 to 1.26 times what plain links did.

The tests on a model of the path found two more faults. Closing all connections but the newest ended a link whose queue was long, so the oldest stays. And a window that began small held a first message of 50 MB for 3 s, so it binds a lone connection only once it has met a queue.
By reading, we found that a round trip which had doubled would have had every piece repeated for ever, and that a wrong MTU could have kept a link alive that delivered nothing. Both have tests.

## Short messages

These lines have 50 Mbit/s, packets of 60,000 bytes and 24 jobs. Each cell has a small round's mean in ms, and the Mbit/s that the jobs got.

| congestion control; queue | plain, without pacing | overtaking alone | with a look-up's pace and window |
|---|---|---|---|
| CUBIC; 30 ms | 506; 27.7 | 235; 35.9 | 112; 32.9 |
| CUBIC; 200 ms | 280; 36.6 | 233; 39.2 | 105; 38.3 |
| BBR; 30 ms | 438; 31.9 | 284; 35.0, in a later run | 109; 36.4 |
| BBR; 200 ms | 272; 37.9 | 323; 33.2, likewise | 105; 37.6 |

The later runs had a load average of 230. Overtaking is what a job's last small rounds get, and it helps mainly where the network's queue is short. It needs a socket that holds at most 128 KB unsent. The window is not applied without a look-up, since a mistake in it would slow the week, and a full link would then always be paying for it.

## The real programs

`bench/look_up_wide.py` ran three sites, 12,000 people and seven workers, before and after, in turns on a quiet machine. These are the ranges of three runs. The week was timed for 25 s, which is coarse, since rows are published in bundles.
The last rule above, on the rate of a round trip, came after these runs.

| links | | before | after |
|---|---|---|---|
| sound, 100 Mbit/s, CUBIC | the week alone, Mbit/s | 12.1 to 14.3 | 11.9 to 12.5 |
| | its rows a second, alone; beside look-ups | 35,200 to 41,700; 36,900 to 37,200 | 29,500 to 32,900; 38,900 to 41,300 |
| | cores at the gateways and the coordinator, alone; beside | 2.3 to 2.4; 2.3 to 2.5 | 2.1 to 2.2; 2.6 to 2.8 |
| | a look-up, s; one with `--condition` | 9.4 to 9.8; 15.4 to 16.0 | 9.3 to 9.4; 14.7 to 15.0 |
| one site with 1% loss | rows a second | no figure within 170 s | 32,500 to 37,800 |
| 26 Mbit/s, BBR, a queue of 40 ms | a look-up, s; one with `--condition` | 17.4 to 25.0; 39.2 to 42.9 | 11.6 to 12.0; 18.4 to 18.6 |
| | an admission's median round, ms | 139 to 200 | 92 to 106 |
| | rows a second, alone; beside look-ups | 36,300 to 37,600; 39,600 to 41,000 | 27,000 to 28,600; 41,100 to 43,300 |

**The first 25 s were slower after the change, and the next 30 were faster.** The timing begins 12 s after the first row, which now probably comes earlier in the week's start. On the narrow line, trials of more connections may also have cost some of it. We did not separate the two.

## What stands in the way

- **A look-up still misses 10 s.** On a busy link its round is now within a third of the bare round trip, but it has 70 to 130 of them in series, which take 9 and 15 s on an idle link. Only [fewer rounds](look-ups.md#the-roofline) can mend that, and none was removed.
- At 1% loss a large round takes twice as long, because some piece of it always meets a loss. Parity pieces would avoid that, and were not tried.
- 64 connections carry about 65 Mbit/s at 1% and 80 ms, and less with more loss or delay. A link that reaches 32 Mbit/s gets no more connections, even if it could use them.
- The real programs were run at 12 to 19 Mbit/s, and not at the full size's 26 to 40. Nothing was timed at 250 sites.
- Only Linux gives the counters. A coordinator allows 4,096 further connections, or half of its open files, to the sites that ask first.
