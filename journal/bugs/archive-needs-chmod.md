# An archive that refuses `chmod` cannot be used

**Status.** Fixed.

**Found by.** An outside test on real file systems.

**How it showed.** `retire` failed with "Operation not permitted" on a mount that has fixed modes, as FAT has.

**Cause.** Making the file read-only was treated as a part of writing it.

**Fix.** The file keeps the private mode with which it was created.

**Test.** None in the suite, which has no such file system. It was tried on `bindfs --chmod-deny`.
