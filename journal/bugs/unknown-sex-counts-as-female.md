# An unknown sex counts as female

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** Under `--males sex=1`, people with PLINK's 0 for an unknown sex were analysed, and their X was not halved.

**Cause.** Every label but that of the males counted as female.

**Fix.** The scan fails if two labels would count as female, until the site declares one in `recode.txt`. A site that has only 1 and 0
cannot be told from one that codes females as 0.

**Cost.** A site with a third label must declare it once.

**Test.** `an_unknown_sex_is_not_taken_for_female` in `crates/phenotypes/tests/resolve.rs`.
