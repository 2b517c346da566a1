# A filter may omit a few people

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** Under `standard`, two scans gave the summed genotypes of three people at three sites.

**Cause.** The pair check counts the sites that differ, and not the people.

**Fix.** [The new distance check](strata-leave-one-person.md) also compares who is analysed with each earlier set, and
holds a scan that differs in one to nine people.

**Cost.** A trait that is missing for only one to nine people now needs an approval. One that is missing at only one or
two sites always did.

**Test.** `tests/disclosure/test_one_person.py::test_a_filter_that_omits_three_people_does_not_show_their_genotypes`,
and `a_filter_must_omit_nobody_or_ten_people_also_after_the_stored_sets_are_lost` in
`crates/disclosure/tests/checks/one_person.rs`.
