# A family cohort's withdrawal list stopped its site

**Status.** Fixed.

**Found by.** An outside test of [the search for mistyped ids](mistyped-id-beside-another.md), before any release had it.

**How it showed.** At a site whose genotypes have no FIDs, the entry `300004 3000041` was in doubt, although the phenotype file had that pair. So was the comment `# exported 20270110`.

**Cause.** Any word within one character of the ids' shape counted as a mistyped id, and only the genotypes could confirm an FID.

**Fix.** An FID is in no doubt if the IID starts with it, or if the phenotype file confirms it. The site remembers that as a confirmation, so the person's line can then be removed. A word that reads as a date is no mistyped id, unless an id reads as one.

**Cost.** The phenotype file is parsed once more when such an entry appears, and after each edit while one stays in doubt. `BB12345 BB123456` passes as an FID and an IID, as in 0.5.0.

**Test.** `a_family_cohorts_entries_and_a_date_are_in_no_doubt` in `crates/phenotypes/tests/withdrawals.rs`.
