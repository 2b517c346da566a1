# A paper's scans need several rounds of approvals

**Status.** Open.

**Found by.** An outside test of a paper's plan, and [our own trial](../a-paper-from-the-manual.md#what-was-left).

**How it showed.** Of 78 scans at uneven sites, with strata by sex and ancestry, 38 were held, for up to three rounds. Nearly half of the holds were for correlated traits whose people differ mostly at one site, and 2% of the rows changed with the order of submission.
In our trial, 37 steps of the searches for signals were held, and each needed its own approval. Every signal had the flag `WITHHELD`, since every region has rare variants, and the dry run did not forecast withheld rows.

**Cause.** Each scan is judged against those that were admitted before it, so releasing one can hold another. A search's steps belong to no study.

**Fix.** None has been tried in the program. A study's scans could be judged together, and its approval could cover its searches' steps.

## Known issue: Smaller broken promises, rank 8

**A paper's study can need three rounds of approvals, and about 2% of its rows depend on the order of submission.** Each held step of a search for signals needs an approval of its own.

**Meanwhile.** Use `--same-people` where you can, and submit the main traits first.

**Shown by.** none yet
