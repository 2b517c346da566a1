# The new checks of `meta` refused sound files, and dropped harmful alleles

**Status.** Open for one heterogeneous locus in a file without p-values. The other three are fixed, and no release had them.

**Found by.** An outside test of the fixes of `meta`, on simulated files that 0.5.0 accepts.

| how it showed | cause | fix |
|---|---|---|
| All 300 rare alleles of a file were left out, with 212 true hits. | A file without protective estimates was taken to lack the variants that no case carries. | Nothing is left out if most of those rows are significant. |
| A file of 700,000 people was refused for its scale. | A small scan passes at some of a thousand hits by luck, where its effects are far too large. | The weaker Z must exceed the largest that luck gives among that many hits. A limit of √(2 ln n) still refused that file, so it is √(3 ln(n / 3)). |
| One linked block refused a file with odds ratios of two decimals. | A ratio of 1.00 has a Z of zero, whatever its p-value. | Such a row is not judged. |
| One locus with a true difference refuses a file without `P`. | The run of differing variants is counted in variants, which span little in a short list. | None yet. The run should span megabases. |

**Cost.** Beside a file with very many hits, fewer loci can show a wrong sign or scale.

**Test.** The last three tests of `tests/e2e/test_meta_models.py`.

## Known issue: Smaller broken promises, rank 12

**`meta` refuses a sound file without p-values if 40 neighbouring variants of a short list truly differ from the scans'.**

**Meanwhile.** Give the file a column `P`, as the message says.

**Shown by.** none yet
