# A request key gave a Firth scan to a command for the default model

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A command without `--firth` got the id of a scan with `--firth fallback`. `BETA` was up to 2.17 from the model asked for.

**Cause.** An exception for the default of releases before 0.3.0 applied to every scan.

**Fix.** The exception is gone, and the refusal names the option. Keeping it only for earlier releases' requests was rejected, since
that command would still get another model. The test that asserted the exception now asserts the refusal.

**Cost.** A script whose keys are from before 0.3.0 must add `--firth fallback`.

**Test.** `tests/e2e/test_request_keys.py::test_a_command_without_firth_does_not_get_a_scan_with_it`.
