# Some allowances of the error bound are measured and not proved

**Status.** Open.

**Cause.** [Another page](../testing-the-allowances.md) has the cause and the figures.

## Known issue: Smaller broken promises, rank 80

**The bound of 1e-6 rests on some allowances that are measured and not proved,** as does the choice between two maxima of Firth's fit. No present row is known to miss it.

**Meanwhile.** Nothing.

**Shown by.** none; `crates/kernels/tests/exactness` searches for such rows
