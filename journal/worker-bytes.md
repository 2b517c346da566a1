# The bytes between a worker and its gateway

**The problem.** On 128 machines the week waited for the smallest site's only worker, which took 11.9 µs a row. About a quarter of that was its network, system calls and copying, for 242 bytes sent and 53 received a row.

Figures are bytes a row at that site, in [the replay](../crates/kernels/examples/replay/main.rs) of `borealis` with own PCs. They are counts, so one run of each is given.

| | before | after | how |
|---|---|---|---|
| counts | 24 | 11 | They are packed in bit fields, and the sum of dosages as its codes. Nothing is lost. |
| first reads | 158 | 86 | The polynomials' units follow from the row's tolerance. A field's header takes 2 to 4 bytes, and not 7. |
| later reads | 31 | 17 | The same. [Fewer reads](weight-slope.md) then left 14. |
| requests for later reads | about 35 | 14 | Points and estimates are rounded to a share of their own distance and slack, and travel as small integers. |
| evaluations, and the requests for them | 21; about 7 | 13; 3 | One that repeats the last is sent once, and zeros take a byte. |
| lists of variants | about 8 | 0.3 | They travel as runs. |

## Units

Γ had a fixed 28, 20 and 18 bits below the root of the site's information, and φ all of float64. But a term matters only as far as it can move β, and that depends on the *pooled* information, on the step and on the path's slope.
[`units.rs`](../crates/regression/src/task/packed/units.rs) guesses those three from the row itself. What rounding loses goes into the row's slack, so no guess can make a row wrong.

We logged every site's inputs to its bound, and repeated the verdict in numpy with other units. These are the percentages of rows that the smallest site then reads again by its own choice.

| error in β for each term; least reach | bits of Γ's three terms | `borealis` | hard traits | `diverse` |
|---|---|---|---|---|
| as it was | 68 | 10.94 | 17.75 | 10.62 |
| 3e-10; 1/16 for every row | 41 | 11.08 | 17.83 | 10.92 |
| **3e-10; three SE, and at least 1/32** | 37 | 11.00 | 17.81 | 10.73 |
| 1e-9; the same | 32 | 11.09 | 17.99 | 11.05 |

**The tangent was the trap.** It only guides the next read, so we first rounded it to 1/128 of the path's slope. Rows with two fine totals then rose by a half on the hard week, which widens [an open bug](bugs/rounds-differ-by-one-sites-error.md).
We blamed the estimates of Γ, and were wrong: a far row's second read errs by the square of what the tangent has lost, times a change of weights that is near 1. These are the third reads among 15,360 rows of that week.

| the tangent's unit; the point's | third reads |
|---|---|
| all rounding switched off | 223 |
| 1/128; 1/256 | 337 |
| 1/1,024; 1/256 | 242 |
| **1/4,096; 1/1,024** | 229 |

That unit is for rare variants. A common one's is up to 64 times coarser, and a linear row has no tangent for the own columns, which together saved 7 bytes and failed no more verdicts.

A second mistake was in the guess of a later read's slope. It counted Γ's constant, which for a shared column is the site's own score and so is never small. That cost 8 bits in each of 36 numbers.

**A test caught a leak.** A term of φ that was NaN became a zero with a NaN for its slack, so the site would have sent zeros, and opened the other sites' sum. Such a row's score is now NaN, and the site sends noise as before.

## What was not built

| option | why |
|---|---|
| Eliminating the site's own columns at the worker | By estimate it leaves 103 bytes of a dense row's 194, where these units leave 97. The worker would also have to keep or repeat each first read for the second. |
| Rounding the own columns' Γ to ten bits, and moving the difference of the squares into φ | About 130 bytes, by estimate, and a new term in the bound. |
| Sending a first read's mean only where dosages are missing | It would save 8 bytes. The gateway needs the mean for unpacking, so tasks would have two forms. |

## The attack

Somebody else read the units, the rounded points and the shares for NaN, infinite and zero units, and ran four replayed weeks against the rows of `79573d56`. No status changed, and the worst difference was 1.2e-7. No new hostile input was written.
Three remarks were taken up. A Γ that is out of range now makes the row NaN too. The noise for a huge weight differs between fields, since it would have shown which groups the site is in. And the test of φ₂ allows only for the packing, and not for all of its slack.
