# The simulated analyst never approved a hold for a site's component

**Status.** Fixed.

**Found by.** `site_pcs_keep_every_promise`, once changed messages made seed 0 of its lost disks draw a withdrawal.

**How it showed.** A scan "never finished". It went from held to queued and back until the schedule's time ran out.

**Cause.** The fault was the simulation's. Without the person who withdraws, two of the first site's 49 people have nearly the same extreme value of its first component,
and together carry over a quarter of its variance. The outlier check [takes such a pair for twins](../closing-leaks.md#site-pcs), and asks for an approval. The simulated analyst
answered only with rebuilds, each of which had the scan checked and held again.

**Fix.** After a rebuild, the analyst approves that hold, but only if the simulation's own reference component shows such a pair. The scan must still finish with the reference's results.
The seeds, the data and the limits are the same.

**What remains.** With one component, unrelated people at a small site can look like twins, as here. That costs an approval.

**Test.** `site_pcs_keep_every_promise`, in those schedules that draw a withdrawal.
