# The header of an `exclude` file left out all of X

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** R gives a vector the header `x`. A site whose `exclude` file had that header lost all of X, without a notice.

**Cause.** The line that [names all of X](remedies-for-x-did-not-work.md) was matched in either case.

**Fix.** Only `X` and `chrX` name the chromosome, as the guide says.

**Cost.** None.

**Test.** The unit test in `crates/genotypes/src/import/exclusions.rs`.
