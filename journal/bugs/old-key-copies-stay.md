# Copies of old keys stay in a folder that the node cannot change

**Status.** Open.

**Found by.** An outside test of [an earlier fix](key-installed-while-stopped.md), in one run.

**How it showed.** With the key's folder read-only for the node, each `key-before-*` stayed after the switch. The log warned at each start, and the doctor said nothing.
By the code, the present key then opens all earlier ones.

**Cause.** The operator's `key rotate` writes the copy beside the key, and only the node knows when to delete it.

**Fix.** None yet, and none was tried.

**Cost.** None so far, since nothing has changed.

**Test.** None yet.
