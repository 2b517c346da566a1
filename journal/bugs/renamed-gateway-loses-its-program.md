# A rename ended a gateway whose program had been replaced

**Status.** Fixed. It came with [an earlier fix](renamed-gateway-keeps-its-name.md), and no release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** The gateway ended with "No such file or directory".

**Cause.** It started again from the path of its program, whose file was gone.

**Fix.** It then uses the running process's own image.

**Cost.** None.

**Test.**
`tests/operating/test_unfinished_rotations.py::test_a_renamed_gateway_starts_again_although_its_program_was_replaced`.
