# Finer planes for rare variants, and a cheaper cut

**The problem.** An imputed rare variant has a dense record, because nearly everybody has a tiny dosage. The planes held any residual up to 2.25, so those people's h was about one step of a byte.
On `diverse`, the largest site read 2,616 of the common traits' 5,303 rows below a MAF of 1% again by its own bound. With every rounding deviation set to zero, that fell to 713. Zeroing those of φ alone left 2,439, and those of Γ₁ alone 2,213.

## The options

| option | verdict |
|---|---|
| Bernstein's inequality, since a tiny value's dither has little variance | It needs Σ column² × variance, of which only a loose bound is free. By estimate it gains 2 to 3 times on a deviation, and does nothing for Γ₁. |
| A second plane of bytes for what the first leaves of h | It costs 11 byte products, and helps only Γ₁. |
| **Set the few large dosages aside, and fit the planes to the rest** | Chosen. The code that adds missing calls one by one takes them too. Every plane is then about ten times finer in h, and a hundred times in h². |

A variant is rare if its mean over the members is within 1/64 of a homozygote, and its planes then keep the dosages within 1/8. So at most an eighth of the people are set aside. The rule reads only the record and the ancestry.
Records of floats are left as they were.

Every variant's planes now span its own bounds on h, which only the ranged plane did. The slack for summing in float32 applies to the planes' part of Σ w h² alone.

| limits on the mean, and on a kept dosage | rows read again at the largest site, five common traits and a rare one |
|---|---|
| none set aside | 42.7% |
| **1/64, 1/8** | 32.0% |
| 1/64, 1/16 | 31.6% |
| 1/32, 1/8 | 30.0% |
| 1/16, 1/4 | 30.3% |

The first step saved 43 µs a row of second reads, and cost the first read 10. The last two lines saved few more rows, and their first reads were slower. What remains is the rare trait, and rows whose β is too large for the series.
In the whole week on `diverse`, that site now reads 21.2% of its rows again, for 28.7%. No row changed its status, and none moved by over 1.1e-7. `borealis` and the hard week read as many rows again as before.

## The cut

A lone scan spent a third of its time in cutting planes. That was one loop of about 110 instructions a sample, of which 48 were arithmetic, because it kept its arrays on the stack.
These are µs a row for a lone scan's counts and early read, with the programs sharing one core of a busy Emerald Rapids.

| change | µs |
|---|---|
| before | 307, 306 |
| three short loops, and only the planes that some scan multiplies | 294, 289 |
| h is squared in place, and lines are prefetched before they are written | 284, 279 |

**Wrong guess.** We expected twice as much from the short loops. The cut also writes five cache lines a sample to the L2 cache, and its 43 operations on two ports take 0.47 ns by themselves.

| not built | why |
|---|---|
| Round by adding 1.5 × 2²³ with the dither, as a C prototype did | The dither is then below the last place. With eight spare bits for it, the bias can reach 1.8 deviations at 212,000 people. |
| Higher powers as products of words | Their rounding has no dither, so hard calls all round the same way: by estimate 3.6 deviations for h⁵. |
| Bytes from the words of the same power, and scales folded into the powers | This is sound, but saves only 4 of the 43 operations. |
