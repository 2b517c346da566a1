# Python's `region=[]` scans every variant

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A list of regions that turned out empty gave a genome-wide scan.

**Cause.** The default was itself an empty tuple.

**Fix.** The default is `None`, and an empty list raises, as it does for `chr` and `extract`.

**Test.** A check beside that of `extract=[]` in `tests/e2e/test_python.py`.
