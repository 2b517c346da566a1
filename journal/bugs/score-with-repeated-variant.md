# A public score with a repeated variant could not be registered

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** `score prepare` said to keep one row, and then to download the file again. Each site's `score check` failed on its own download.

**Cause.** The reader refused a second row of one variant, which the PGS Catalog has where two rsIDs were merged.

**Fix.** The rows' weights are added up, as the score's formula has it, with a notice.

**Cost.** None.

**Test.** `tests/e2e/test_scores.py`.
