# A stale .pvar is preferred to the .pvar.zst beside it

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `plink2 --make-pgen vzs` over an earlier export leaves the old `.pvar` in place. If the alleles had changed places, the
dosages were reversed, with no notice. The same happened with a `.bim` beside a `.bim.zst`, and with a `.pvar` or `.psam` after `--make-bpgen`.

**Cause.** The first sidecar file that existed was read, and the others were not looked at.

**Fix.** The import stops if two such files have the same length and differ in positions, alleles or ids. Dates do not decide, since copies
do not keep them. A `.bim` or `.fam` that belongs to a `.bed` is no rival of a `.pgen`'s own. A rival that appears later causes a new import.
A second outside test found that the `.bim.zst` of `--make-bpgen vzs` was still overlooked. It is now one of a `.pgen`'s lists too.

**Cost.** Both lists are read once more where there are two. A site must remove the stale one even if the right one would have been read.

**Test.** `a_stale_sidecar_file_is_not_preferred_to_the_new_one` in `crates/genotypes/tests/genotypes/importing.rs`.
