# The web page hides alleles, covers a lead, and makes scans look alike

**Status.** Fixed.

**Found by.** A trial of the page as a new user.

**How it showed.** An rsID with two ALT alleles gave two dots and no numbers. `rs111` did not find `rs111;rs222`, nor gnomAD's spelling its variant. A scan opened with the page still scrolled. A label covered a stronger lead. Unnamed scans that differed in a covariate looked alike, and the filter "male" found "female" but no held scan. Ten sites' equal notices pushed the plot off the screen. A gene was called unknown when there was no gene file. A hold for nearly the same filter did not advise the earlier one. The button "+" zoomed away from the chosen variant.

**Cause.** Each was an omission of its own.

**Fix.** Each does what was expected, and `cofit synth` writes a gene file.

**Test.** `tests/e2e/test_page_details.py`.
