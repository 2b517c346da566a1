# Coordinators that share a pass

**The problem.** Every upload and total crosses one coordinator's link, and one analyst's scans must stay in one job to share their reads. At 100 sites that
link is the limit, and a second coordinator did nothing for a week's scans.

| option | outcome |
|---|---|
| Split the scans among the coordinators | Not tried. Every store would be read once for each. |
| Lease ranges of the genome | Not tried. A scan would have several writers. |
| One coordinator schedules and publishes, and the others run whole jobs | Built, after [the earlier attempt](../experiments/unreleased-work/README.md). |

These differ from that attempt:

- **A relay retries by itself after an epoch ends.** Sites save rounds under the coordinator's name, so a job that moved would lose them.
- **A job is taken back by comparison with the driver's own jobs,** and not after five quiet seconds. Slow workers or an absent site then delay both kinds
  alike, and take nothing back. The last jobs of a scan do come back, so the site timeout still applies to them.
- **A scan's first jobs are not relayed.** A site would build the model once for each coordinator that asks at the same time.
- **The driver checks the plan's digest,** besides the signatures and variants. A relay could have the sites make a plan that is not in the ledger.
- The messages use the link that already carried amendments.

The simulation's scans are shorter than one window, so it relays nothing. `testing/attacks/tests/protocol/relays.rs` has the faults.

## Measurements

`bench/relays.py`, one run on a busy machine: five scans of 150,000 variants at 14 sites, with 30 Mbit/s for each coordinator and no delay. One published
2,366 rows a second and four 8,771, which is 3.7 times as many. A first trial of about 130 jobs was void, because the first window is not relayed and was a fifth of it.
