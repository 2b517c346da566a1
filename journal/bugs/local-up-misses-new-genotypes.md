# `local up` reported success on old genotypes

**Status.** Fixed.

**Found by.** Outside tests of upkeep, of input files and, during this release, of the operator's tools.

**How it showed.** A new file beside the old one in another format, or a new array, left the old genotypes in use. If the gateway
had imported first, no freeze was made. An `exclude` setting was deleted, and its variants were frozen in.

**Cause.** Errors in finding the files and sites that impute were skipped. Stores were compared with their state at the start of
the command. The import ignored the gateway's settings.

**Fix.** Those errors are reported, arrays are compared by content, a member imports with its own settings, and the command
records which stores it last froze.

**Cost.** A cluster that an earlier release made gets one more freeze. Each `local up` reads the arrays.

**Test.** Four tests in `tests/operating/test_new_genotypes.py`.
