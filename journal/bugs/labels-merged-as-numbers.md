# The labels 2019.1 and 2019.10 become one level

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** `--stratum batch=2019.1` analysed 957 people for 502, although the dictionary listed both levels.

**Cause.** Every number got one spelling, so that one site's `1.0` would match another's `1`. The dictionary and `recode.txt` were respelt too.

**Fix.** Declared spellings stay apart. A column that a scan reads as labels stops if it has undeclared spellings of one number, or a padded fraction, whose other spelling may be at another site. A rule that would catch two spellings stops its column too. A request's fraction is never respelt.

Keeping all spellings was rejected, because `0.5` and `0.50` at two sites would silently be two levels.

**Cost.** Such columns need a declaration, and `--stratum dose=0.50` no longer selects `0.5`.

**Test.** `spellings_of_one_number_are_labels_only_as_declared` in `crates/phenotypes/tests/readings.rs`.
