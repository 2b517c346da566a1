# A worker that is cut off keeps a withdrawn person's columns

**Status.** Open.

**Found by.** A review of the stated limits. It comes from reading.

**How it showed.** A worker that cannot reach its gateway hears of no withdrawal. It keeps its scans' columns for 15 minutes and reads ahead with them, although nothing is uploaded.

**Cause.** It keeps them so that a short outage of the gateway costs no work.

**Fix.** None has been tried in the program. A worker could drop them when its link ends, at some cost in speed.

## Known issue: One person's data, rank 120

**A worker that cannot reach its gateway keeps a withdrawn person's columns for 15 minutes,** and reads ahead with them. Nothing is uploaded.

**Meanwhile.** Restart such a worker.

**Shown by.** none yet
