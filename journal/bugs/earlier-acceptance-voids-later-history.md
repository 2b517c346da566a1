# An earlier accepted loss voids a later history

**Status.** Open.

**Found by.** An outside test of [the choice between histories](second-history-outranks-backup.md).

**How it showed.** A loss was accepted. Every copy then went back to before it, and a second history published a scan. One site's disk with the first history returned. The database was set aside, and that scan was gone with no alarm and no approver.

**Cause.** A higher generation voids every position of a lower one, whatever its acceptance covered. Positions carry no date.

**Fix.** None yet, and none was tried. An acceptance should void only what was published before it. The database that was set aside is kept.

**Cost.** None so far.

**Test.** None yet.
