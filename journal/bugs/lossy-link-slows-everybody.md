# One link that lost packets slowed everybody

**Status.** Fixed.

**Found by.** An outside test of a week's scans at full size.

**How it showed.** With stock TCP and 1% of its packets lost, one site's connection carried 1.4 Mbit/s, and the whole week ran over ten times slower. The status named the site, and gave no reason.

**Cause.** A site had one connection, whose congestion control backs off at each loss.

**Fix.** A gateway whose link is held back by loss opens up to 64 connections, and both ends spread their messages over them. `doctor` and each running scan's status name the loss.
[The design's page](../striped-links.md) has the options and the measurements.

**Cost.** Every message between a site and a coordinator is copied once more at each end, and is held until it is acknowledged. A lossy link takes 64 sockets, and 20 MB of its peer's memory budget.

**Test.** `a_lossy_link_carries_a_week_in_either_direction_and_behind_a_proxy` in `crates/transport/src/link/striped/tests/mod.rs`, beside
`a_link_that_gets_no_more_connections_goes_on_with_its_first`, which shows the old rate. `bench/look_up_wide.py --loss-percent 1` runs the real programs over real TCP.
