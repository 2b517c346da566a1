# A DS without calls is halved on Y and MT

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A VCF with `DS` from 0 to 1 and no `GT` gave half the dosages on Y and MT, with no notice. So did one whose calls
were all missing, or had been through `bcftools +fixploidy`.

**Cause.** Only calls showed the ploidy. A doubt on Y or MT was dropped, because everyone at the site has the same scale. But the other
sites need not have that scale.

**Fix.** Without calls, the values decide. A `DS` above 1.5 shows the diploid scale, and three near 1 with none above 1 show the haploid
scale. If the file shows neither, or many people are on each, or `1/1` has a `DS` of at most 1, the site leaves that chromosome out, with a notice.
On X without calls, a `DS` up to 1.1 no longer shows that a person is diploid, since plink2 writes such values for males.
That cost [some sites of women their X](women-lose-short-x-without-calls.md). Two scales [can be missed](mt-batches-on-two-scales.md) among few variants.

**Cost.** A file without calls that has hardly any carriers loses the chromosome, even if its scale was the diploid one. Halved
males on X [can still be missed](halved-males-after-calls-are-lost.md) if plink2 wrote them with a `--hard-call-threshold` above its default, and the calls and the `##source` line were then removed.

**Test.** `dosages_without_calls_on_y_and_mt_are_doubled_if_carriers_have_1` and
`dosages_without_calls_on_y_and_mt_must_show_their_scale` in
`crates/genotypes/tests/genotypes/haploid_scale.rs`.
