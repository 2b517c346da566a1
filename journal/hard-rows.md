# Hard rows

**The problem.** In `e75d93ed`, all scans' deferred variants ran in common jobs until the slowest had converged. Outside tests showed three results.
A rare trait delayed the common traits beside it by 6 to 16 times. One variant kept three others waiting for 47,000 rounds. And one variant at which the
sites fell out of step ended its scan for good, with 414 sound variants refused beside it, because a failing job was divided by scans and never by variants.

## Slow variants

| option | verdict |
|---|---|
| A lower limit on rounds | It takes the estimate from rows that have one. |
| Signing finished rows while the job goes on | Nothing is repeated, but a job would have several records, and sites would keep state for it. |
| Stopping when most of a job's rows are done | When a row stops would depend on the other rows, which the coordinator chooses. |
| One job for each slow variant | It gives up sharing round trips. We estimated 9 hours for 3,600 such rows at 80 ms. |
| **Growing budgets** | Chosen. It needs one comparison in the fit, and a rerun opens only totals that were opened before, and then further ones. |

The budgets are 64, 1,024 and 16,384 Newton-Raphson rounds. A log-F fit takes three to six, and Firth's jobs with own PCs took about 600, so each kind ends in one stage.
The factor of 16 is a choice, and was not tuned. Its price is that a Firth row of 65 rounds runs 129.

A rerun on fewer sites gives no row to a variant that it would withhold, which looks like a deferral. The coordinator tells them apart by counting:
a job that ended before its budget has deferred nothing.

Most hard rows now [stay in their first job](rounds-and-bytes.md#hard-rows-stay-in-their-job), so these stages serve Firth's fits and about one other row in 30,000.

## Other scans

A job of deferred variants now has one scan. The scans lose shared reads of those few variants, which we did not measure apart. Each scan may always have one job at each stage,
whatever the others have in flight, up to the limit on bytes. Gateways queue those jobs' tasks apart. In one queue the oldest job goes first, and that is always the hard one.

**We expected that to be enough, and it was not.** With log-F, a common trait beside a rare one still took 2.4 times its time alone with shared PCs, and 2.6 times with own PCs
(`diverse`, 620,000 people, 1,200 variants, one run on a busy machine). The two went through each batch together, and a rare trait's ordinary rows cost more than a common one's.

| option | verdict |
|---|---|
| A pass of their own for rare traits | A week would read every store twice. Equal shares of the window would also give both the same pace again. |
| Cheap scans first | A stream of them starves the rare traits. |
| Rare traits join one batch for every four of the others | Built, and it missed: 1.7 to 2.6 times on an idle machine. We had guessed that a rare trait costs four common ones at most. The common trait also still waited for the rounds of each shared batch. |
| **Few other scans go ahead, and many share** | Chosen. With four others for each rare trait, as in a week, all share every job and the stores are read once. With fewer, rare traits get jobs of their own, one for sixteen. |

That last rule gave 1.96 with shared PCs and 2.27 with own PCs, in one run like the first. **So the target of 2 is not shown to be met.** That run has three batches, and both scans' planning is
probably most of its time, since a new pass waits for all its scans' null fits. It should be repeated on an idle machine with far more variants.

On an idle EPYC, with `borealis`, own PCs and 6,000 variants, the delay was 2.33, 2.18 and 2.23 before that rule (`75f4d6a5`), and 2.18, 2.18 and 2.41 with it (`80a064ad`).
**So it gained nothing there.** The common trait alone takes only 4 s at that size. The rule was removed in `507f08e4`, and [the delay has been timed since](lone-scans.md#a-rare-trait).

A scan with only deferred variants left gives up its slot. That could have been an event in the ledger, but only the scan's own coordinator needs to know. It starts the next scan, and
the others leave alone a scan whose lease is held. The limit of 12 such scans comes from a gateway's 256 contexts.

## Failing variants

A job that fails its checks six times is halved, by scans and then by variants. A half is halved at its first failure, since six attempts take three seconds and there are up to 15 levels.
A single row gets all six again, so that a passing fault refuses nothing. The same holds when a site finds its own sums impossible, which used to hold a whole batch until the site timeout.
With this alone, and Firth's fit not yet fixed, the stopped scan of the outside test ended with one row refused.

A fault of every variant would be divided for days. So the smallest half runs first, and a scan stops after 32 refusals with no success in between.
That can refuse sound variants too, so it [goes on if few are left](bugs/run-of-refusals-stops-scan.md). And a scan of fewer than 32 variants, at a site whose workers
get everything wrong, now ends as `incomplete` where it used to wait for that site.

## The state machine

These decisions are in `scan/group/schedule`, which has no task, link, ledger or clock. Its tests play the sites, count time in rounds, and take a fraction of a second.
`scheduler.rs` only runs attempts and commits. The choice of which scans have slots, and the blame for timeouts, are still outside it.

[Measuring the week](week-benchmark.md) has the figures.

## An outside test

Twelve scans of rare and common traits, half of them with `--firth fallback`, ran through ten kills of gateways, a worker and the coordinator, while four were cancelled and resumed repeatedly.
Their 78,000 rows had the `STATUS`, `METHOD`, `BETA` and `SE` of undisturbed scans, and none was lost or repeated. Beside 24 Firth scans with own PCs, a small common trait took 0.9 to 1.2 s,
and 0.9 to 1.0 s alone (single runs on a busy machine).
