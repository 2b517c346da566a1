# `--males sex=1` takes a site's men for women if it writes `M` and `F`

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `BETA` on X was 0.351 for 0.382, with a notice.

**Cause.** Two other labels were doubted only at a site that also had the males' label.

**Fix.** Two common labels besides the males' stop the scan too.

**Test.** `males_under_another_label_do_not_count_as_female` in `crates/phenotypes`.
