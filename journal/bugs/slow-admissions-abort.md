# Two slow admissions abort each other

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Scans on overlapping `--sites` end `incomplete`, and blame a sound site.

**Cause.** A job gives way after 15 s although it is making progress. This comes from reading the code.

**Fix.** None yet. Proposed: give way only without progress.

**Cost.** None so far, since nothing has changed.

**Test.** None. It takes minutes on a slowed link, and has no test yet.
