# A filter can name a person

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** With a record number in the file, one dry run gave that person's diagnosis.

**Cause.** The limit of 100 values applied to `--stratum` and not to `--keep-if`, and a hold is itself an answer.

**Fix.** The limit applies to `=` and `!=`. Two bounds name a person just as well, so a bound is refused on a column of
over 100 whole numbers that hardly any two people of a site share. Both are settled on all of a site's people, whatever
the label or bound. [Bisecting a measurement](verdict-answers-filter.md) remains.

**Cost.** `!=` on a measurement must be written with a bound. A large count that nearly nobody shares needs a coarser
column from the site. [Age in days](small-site-refuses-bound.md) does not.

**Test.** `tests/disclosure/test_one_person.py::test_a_filter_cannot_name_a_person`.
