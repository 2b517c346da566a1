# A new analyst's early export never verified with an older charter

**Status.** Fixed.

**Found by.** An outside test of access and exports.

**How it showed.** An analyst exported before half of the sites had accepted the edition that added them. A colleague's
`verify` called the export altered, also after the sites had accepted.

**Cause.** The export carried that edition without the endorsements that make a reader of an earlier one trust it.

**Fix.** An export waits up to 20 seconds for half of the sites to endorse the exporter's key, and otherwise fails and
says why. For such exports of earlier releases, `verify` with a profile takes in the later editions before it gives up,
and with `--charter` it advises a later edition.

**Cost.** A new analyst, or one with a new key, cannot export until half of the sites have accepted that key.

**Test.** `tests/e2e/test_verifying.py::test_a_new_analyst_exports_only_what_verifies_with_the_earlier_charter`.
