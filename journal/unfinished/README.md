# Fixes that are written but not merged

None of these patches has passed the whole test suite or had a second reader, so their bugs are still
[known issues](../../docs/known-issues.md), whatever a page inside a patch says. Apply one with `git apply --3way`,
finish and test it, and delete it here in the same change.

| patch | cause | what has been checked |
|---|---|---|
| `sex-and-x.patch` | The importer guesses sex and the pseudoautosomal regions. | It is incomplete. |
