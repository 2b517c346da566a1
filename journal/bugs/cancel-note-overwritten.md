# Two links could overwrite a site's note of a cancel

**Status.** Fixed.

**Found by.** Reading the code, in an outside test of this release's fixes.

**How it showed.** One write of such a note failed under load. By reading, an earlier resume could also replace a later
cancel at a site. No release had this.

**Cause.** The link to each coordinator compared a request with the note, and then wrote it, without a lock.

**Fix.** The comparison and the write are under one lock.

**Cost.** A gateway writes these notes one at a time. The time was not measured.

**Test.** None shows the race. `tests/e2e/test_cancel.py` covers the notes.
