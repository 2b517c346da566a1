# Dishonest or faulty parties are outside the protocol

**Status.** Open for a faulty worker and for revoked keys. The rest is a [stated limit](../../docs/limits.md).

**Found by.** A review of the documents against the promises.

**How it showed.** A site that forges messages, or colludes with a coordinator, can steer a fit. A faulty
worker's numbers are accepted. Revoked keys of all of a scan's sites can forge its rows, and a coordinator can
time a site to learn its number of carriers.

**Cause.** Masked sums hide each input, and so cannot show that it is true.

**Fix.** None is known. Proofs of each computation would be another protocol, and could not show that a site's
data is true. Two parts have untried fixes. Another worker could compute 1% of the chunks again, which would find a lasting fault though no lie.
A reader could require a scan's record to precede its keys' revocation in the log.

**Cost.** None so far, since nothing has changed.

**Test.** `a_faulty_workers_sums_are_not_used` in `testing/attacks`.
The forging site, the revoked keys and the timing have no test of their own.

## Known issue: Wrong answers, rank 85

**A faulty worker's wrong sums are accepted, and its site signs the wrong rows.**

**Meanwhile.** Run workers on machines with error-correcting memory.

**Shown by.** `a_faulty_workers_sums_are_not_used` in `testing/attacks`

## Known issue: Access and keys, rank 45

**Somebody with the revoked keys of a coordinator and all of a scan's sites can forge its rows.**

**Meanwhile.** Use `cofit verify --online` for an export of unknown origin.

**Shown by.** none yet
