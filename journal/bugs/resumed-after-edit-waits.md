# A cancelled scan that is resumed after an edit waits for its site timeout

**Status.** Open.

**Found by.** `bench/promises --fill-disks --seed 81531`, at `60b49111`. It depends on timing.

**How it showed.** A site corrected its phenotypes, and a running scan was then cancelled and at once resumed. The site declined every job, since it no longer had the scan's columns, and the load gave up waiting.
Its message named the cause and the remedy.

**Cause.** A site deletes its copy of the columns when it hears that a scan has ended. In other runs that load went on, presumably because the resumption came first.

**Fix.** None yet. The scan should stop at once as `incomplete`, or the copy should outlast a cancellation.

**Test.** None but that command.
