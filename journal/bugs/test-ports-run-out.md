# A test failed for want of twelve free ports in a row

**Status.** Fixed.

**Found by.** A run of the whole suite.

**How it showed.** The set-up of the replicated ledger's fault schedule failed once, late in a run.

**Cause.** Each test process gave out single ports at random from 750, and never took one back. After a few hundred, no run of
twelve was left, by chance.

**Fix.** Ports are given out in order from a random start.

**Cost.** None.

**Test.** `tests/test_ports.py`.
