# A study's cells slip into an empty last column

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With R's row numbers, a scan's name ran as its trait. An unquoted list gave a covariate to the next option. A file in Windows-1252 was refused.

**Cause.** A row could have surplus empty cells, and lists had a decoder of their own.

**Fix.** Only a row with tabs and no leading number may. Lists are decoded as phenotype files are.

**Test.** `cells_do_not_slip_into_an_empty_last_column` in `crates/cofit`.
