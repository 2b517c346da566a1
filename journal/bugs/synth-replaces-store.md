# `synth --store` replaces a real store

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** It exited with 0, also on the only copy of a site's genotypes.

**Cause.** It never looked at the folder.

**Fix.** It refuses a store that records an import.

**Test.** `test_synthetic_genotypes_do_not_replace_imported_ones`.
