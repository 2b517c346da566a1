# `site init` lets analysts scan every column unless told otherwise

**Status.** Fixed.

**Found by.** A review of the defaults.

**How it showed.** A site that pointed `site init` at its whole phenotype table offered all of it to the consortium, without having been asked.

**Cause.** `--allow` was optional.

**Fix.** The command needs `--allow` or `--allow-all`, and always writes `allowed_columns`. `["*"]` records the second choice, so `doctor` can warn of a gateway that has made none. Such a gateway still starts: refusing would have taken every site without the setting out of running scans at the upgrade, over columns that it had been offering all along.

**Cost.** Scripts that call `site init` need one more option.

**Test.** `test_site_init_makes_the_operator_choose_the_columns` in `tests/operating/test_doctor.py`.
