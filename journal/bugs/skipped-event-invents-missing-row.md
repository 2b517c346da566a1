# With a skipped event, an export states a false count and has no notice

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The export of every stopped scan said that it "lacks 1 published rows", and did not name the damaged entry.

**Cause.** The coordinator added one to its count to make the export fail, and the client then stopped before it added the notices.

**Fix.** The snapshot says that rows may be lacking, and the client adds the notices in every case, also after a damaged batch. The export
still fails, and has no `REFUSED` rows, because the damaged entry may have held those variants' rows.

**Cost.** One more field in a message.

**Test.** `tests/faults/test_skipped_events.py`.
