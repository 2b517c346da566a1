# Python could not connect while most sites were away

**Status.** Fixed.

**Found by.** The first tests of unconfirmed states in studies, the web page and the Python client.

**How it showed.** With two of three gateways stopped, `cofit.connect()` failed after a minute, so no complete scan could be read from Python.
`cofit study export`, Python's errors and the badge of the page's chosen scan gave an unconfirmed state as a fact.

**Cause.** `connect` checked the connection by listing the scans, and [a list now needs the sites](replaced-coordinator-denies-scans.md). The other three did not read the new field.

**Fix.** `connect` asks for the scans that the coordinator knows, with a hidden option of `cofit scan list`. The others say that the state is unconfirmed.
No release had these faults.

**Test.** `tests/e2e/test_unconfirmed.py`. `cofit study status` and `cofit study wait` were right, and it covers them too.
