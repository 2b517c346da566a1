# One mechanism: jobs in epochs

## The problem

A scan has four kinds of joint computation: the freeze, admission, the null fit and the batches.
Each is many rounds whose shape depends on earlier totals, and each can lose a site at any point.
Written as messages and state machines, every kind would need its own recovery, and the recovery is
where the promises break.

## Options

1. **A state machine for each kind, with the coordinator taking the steps too.** The coordinator
   then needs the statistics, sees every total, and must agree with the sites bit for bit. Not built.
2. **`handle`/`poll` state machines with no I/O, simulated directly.** The usual way to a
   deterministic simulation. Admission has a dozen stages with early exits, and each would become an
   enum variant holding the previous ones' locals. Not built.
3. **Each computation is one `async fn` over a `SecureSum` trait.** Chosen.

With 3, the statistics read as they would on one machine, with `sum.words(mine).await` where they
would add up. A sum cannot fail: a lost link drops the future, and the job runs again from its first
round in a new epoch. The coordinator's part is one loop that is the same for every kind
(`Epochs::run`). It adds vectors until the sites answer with signatures instead.

What made it testable was tokio's paused clock. The simulation runs the real nodes, framing,
heartbeats and client on one thread, so it covers more than option 2 would have. The price is a few
habits: ordered maps, `biased` selects, no wall clock, and `offload` running in place when there are
no spare threads. One surprise: `watch` channels pick their wake order at random, so a seed replays
exactly only with the runtime's generator seeded too, which needs `--cfg tokio_unstable`.

## A paused site and a restarted site are the same case

A link that has been silent for ten seconds is closed, and its epoch ends with it, even if the site
was only paused. Resuming the old epoch would save one replay of the batches in flight, at the cost
of acknowledgements and resends on both sides, and a second recovery path that runs rarely. The
replay is cheap: the window holds about three seconds of work, and each gateway recalls its workers'
plain answers by the hash of the task, so it only masks them afresh. (That proved too hopeful under
constant churn, and [the window now narrows after a break](shared-pass.md).)

## What a restart needs is signed

A restarted gateway could redo admission and the null fit for each running scan. With 16 scans and a
restart every ten seconds it would do little else, and everything would hang on the rerun giving the
same bits. So their outcome is a record, the plan, which all sites sign and the ledger keeps. A
gateway checks the signatures, its own among them, checks its files against the plan's keyed digests,
and is ready with no rounds at all.

## Never twice under one mask, without a memory

A set of used headers would grow for as long as an epoch lives. Instead the coordinator numbers its
jobs, the number is in every header, and a site takes only rising numbers within an epoch. An epoch
holds a key that the site made for that link, so a site that has forgotten everything has no old
epoch to reuse a mask in.
