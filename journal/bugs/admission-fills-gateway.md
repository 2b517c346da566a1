# One submission can fill every gateway

**Status.** Open.

**Found by.** An outside test of hostile requests.

**How it showed.** 62 traits with 498 covariates took five times `peer_memory_mb`, and blocked other scans.
Thirty ordinary scans also exceed the [memory targets](../../docs/scale.md), and lying coordinators can fill a
gateway.

**Cause.** The pair check keeps counts for every pair of columns, and reserves nothing. This comes from
reading the code.

**Fix.** None yet. Proposed: limit the columns of a job, and reserve their memory.

**Cost.** None so far, since nothing has changed.

**Test.** None. It takes minutes and gigabytes, and has no test yet.
