# Everyone, less men, less women, is one person

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** Three ordinary scans gave the genotypes of the one person of unknown sex.

**Cause.** Under `standard`, only the pair check compared scans, and it takes two at a time.

**Fix.** `standard` now has a distance check for who is analysed. Each site keeps every admitted set of people as bits,
and proposes the whole-number combination of them that least squares finds for a new set. All sites then count the
people in whom the new set differs from each proposal. The scan is held if there are one to nine, or if they are at only
one or two sites. The sets are those of the columns, so it does not matter whether a filter, a missing value, an offset
or separation made them. The scan that completes the subtraction is the one that waits. One approval covers every later
trait of the same people and variants, and filling in the unknown values releases the scan too.

We did not take the vote of `strict`, which holds three scans in four at 5,000 people. Here a hold always means that the
subtraction works. In return, the search can miss [some combinations](few-people-in-other-differences.md).

**Cost.** A history under `standard` now has one bit for each person and distinct set, which a rebuild clears of the
withdrawn. The first check after an upgrade computes those bits from the files. A new set takes two more rounds. Sites
see each site's proposals, as under `strict`, and sums of counts that are capped at ten. [The
journal](../disclosure.md#after-the-fixes-for-one-person) has the share of scans held.

**Test.** `tests/disclosure/test_one_person.py::test_everyone_less_men_and_women_is_not_the_person_of_unknown_sex`, and
in `crates/disclosure/tests/checks/one_person.rs` the tests of other orders, bands, traits of one sex and remedies.
