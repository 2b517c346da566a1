# A paused coordinator replays an old cancel or resume

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** When it wakes, it undoes a later command that the other coordinator confirmed.

**Cause.** These requests have no number, so a retry counts twice. This comes from reading the code.

**Fix.** None yet. Proposed: give each a key, as a submission has.

**Cost.** None so far, since nothing has changed.

**Test.** None. The pause must fall within one request. It has no test yet.
