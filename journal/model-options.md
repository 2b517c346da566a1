# Model options without new leaks

Each option changes what the sums weigh genotypes by, so each had to be put in terms that admission
already examines. `docs/models.md` has the results; these are the choices. None was measured against its
alternative: they were settled by what each would open.

- **Offsets and X.** A fit with an offset is an ordinary fit around another null model, so a *segment* of
  the genome gets its own `NullModel` and the kernels know nothing of offsets. A gateway keeps four
  segments' designs at a time, since one takes about 25 MB at a site of 212,000.
- **Conditioning.** The mean that fills a conditioning variant is a sum of genotypes. Opening it before
  admission would let two refused scans, one person apart, give that person's dosage. Showing admission
  the zero-filled dosage and a missingness indicator avoids the mean, but one missing call then has a
  leverage of 1. So the scan is admitted twice, with the gate and the mean in between.
- **Males coded 0/1.** Halving the dosages as they are read would have let the fast kernels run
  unchanged. But where ALT is the commoner allele, every male would then be 1 away from the commoner
  homozygote and count as a carrier, which turns the gate off. So the gate and the mean use the stored 0/2
  dosages, and halving comes after, [in the kernels](kernels.md#off-the-fast-path).
- **The difference between the two codings** is the males' sum, for every covariate. Treating sex as one
  more column would miss those products, so the males are admitted as a scan.
- **Categorical levels** have to be agreed by name. A column of ids or dates would send people's values to
  the other sites, so a site names only labels that five of its people share. Hashed labels would hide
  nothing that can be guessed, and would make the notices unreadable.
- **REGENIE's quantitative predictions** are on the scale of the standardised residual. Subtracting them
  from a trait in its own units would run without complaint and correct almost nothing.

`tests/e2e/test_models.py` holds every option against statsmodels and brglm2 through a real cluster, and
shows a refusal for each of the five that change the weights. The offset files there are written by the
test from REGENIE's documented format, not by REGENIE.
