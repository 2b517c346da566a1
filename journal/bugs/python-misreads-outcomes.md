# The Python package misreads four outcomes

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `Study.wait` took a dry run for a complete study, `extract=[]` scanned every variant, a failed `check_study` lost its notices, and a scan without loci turned a study's numbers into objects.

**Cause.** It tested only the state, dropped empty lists, returned before it warned, and joined a table without types.

**Fix.** A complete scan needs variants, an empty selection is an error, notices always pass on, and empty tables are left out.

**Test.** The last two of `tests/e2e/test_python.py`.
