# The example workflow scanned another trait

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With `traits=FEV1/FVC` it scanned `FVC`.

**Cause.** The wildcard for the study took the trait's first part.

**Fix.** That wildcard matches only the study's name.

**Cost.** None.

**Test.** `tests/e2e/test_python.py::test_the_workflow_scans_a_trait_with_a_slash_in_its_name`.
