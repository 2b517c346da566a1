# Some documents contradict each other

**Status.** Fixed.

**Found by.** A review of the documents against the promises.

**How it showed.** `protocol.md` said both that requests expire and that they do not, and differed from
`hostile-input.md` on the size of a decoded frame. `models.md` told sites to restore an archive that no longer
exists.

**Cause.** They were not updated together.

**Fix.** Requests expire, a decoded frame has the same limit as on the wire, and a rebuild reads conditioning
variants from the store. The documents no longer say otherwise.

**Cost.** None.

**Test.** None applies.
