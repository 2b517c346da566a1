# An extreme covariate value could end a logistic fit too early

**Status.** Fixed.

**Found by.** [A search for rows that miss the bound](../testing-the-allowances.md).

**How it showed.** One or six people with the same outcome had a value of 3,000 to a billion times the others' spread. Given the variant, that covariate
had almost no effect among the others. Of 115,200 such rows, 124 were `OK` but off by over 1e-6. The worst `SE` was off by 0.05, and that row's `BETA` by 0.004.

**Cause.** Such people can have nearly all of the covariate's information at a weight of 1e-9. A step of 3e-5 standard errors then moves their log odds by 1.
So a short step can change the variant's `SE`, and the maximum can be many such steps away.

- Newton-Raphson ended at a small decrement, and assumed that nobody moves much further than a carrier does.
- The shared pass bounded the weights along its model's step. It did not check that the true maximum lies where those bounds hold.

**Fix.** Both now use the pooled bound on the length of anybody's covariates, so no new total is opened.
Unless that bound shows that the last step cannot matter, Newton-Raphson goes on until `SE` stands still and nothing can be hidden (`batch/settling.rs`).
It also allows for that length before it gives up maximum likelihood for a large `SE`.
In the pass, a site objects if its gradient's error or the uploads' rounding could move somebody's log odds by 0.05.

None of those rows is now wrong or lacks an estimate, and the worst error is 2.4e-7.

**Options that failed.** Waiting for the information's log determinant to stand still left one variant wrong, since ordinary rounds do not carry the sites' own part of it.

**Cost.** With the slack for float32, six ordinary scans of 120,000 people took 0% to 4% more second reads, and 0% to 3% more Newton-Raphson rounds.

**Test.** `a_huge_value_does_not_hide_how_far_the_maximum_is` and the kind `huge values`, in `crates/kernels/tests/exactness`.
