# A changed stratum that is held lets the same stratum of another trait pass

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Under `standard`, a complete trait was scanned on everyone, men and women. The unknown sexes were filled in for all but one person, and the
history was rebuilt. Women were rightly held. But the three scans of a trait that a tenth lack all completed, and gave that person's 12 of 12 genotypes.

**Cause.** The new women were one person away from the new trait's everyone less its men. Adding the first trait's three sets made that combination exact,
and an exact combination passes whatever else is close. One of those sets had changed, and had never been admitted as it now was.

**Fix.** An exact combination is no excuse if a part of it leaves one to nine people, and the rest has a set that a rebuild has changed. The rest then isolates
those people itself. Each site also proposes such parts of its own combinations, if they have at most eight terms. Distrusting every changed set would instead hold exact
strata after each routine withdrawal. [Other gaps after a rebuild](changed-sets-not-all-compared.md) stay open.

**Cost.** A scan is newly held only if a subtraction of sets really leaves it with one to nine people, and an approval releases it. There is no further round.

**Test.** `a_changed_stratum_that_is_held_does_not_excuse_that_of_another_trait` in `crates/disclosure/tests/checks/changes.rs`.
