# Some documents contradict each other

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** `protocol.md` says both that requests expire and that they do not, and differs from
`hostile-input.md` on the size of a decoded frame.

**Cause.** They were not updated together.

**Fix.** None yet. Proposed: correct them.

**Cost.** None so far, since nothing has changed.

**Test.** None. No test applies.
