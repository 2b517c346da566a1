# An approval of the pair check covered pairs that no hold had named

**Status.** Fixed.

**Found by.** [A review of studies](../studies.md#a-review-of-what-one-approval-covers).

**How it showed.** Two rows of a study were held because a site lacked their trait. They differed in one person, and one `study approve` ran both.

**Cause.** A hold named one pair, and its approval lifted the check at every site at which that pair differed. An approval of the size check lifted all checks.

**Fix.** A hold lists a pair for each distinct two digests at any site (`checks/listed_pairs.rs`), and its approval and consents cover only those. A duplicate has the same digests, so a busy consortium does not hold the scan again.
A difference that may be of under ten people at a site is marked, and `study approve` skips it. The size check lifts only itself.

Three options were not taken. Listing every failing pair would name each scan of everyone. Sites that delegate their consent still do so for marked pairs, since that setting promises to leave everything to the approvers.
A consented column still skips the distance check, which under `strict` it would always fail. Also, a consent in the history still covers the pair's other column at all variants.

**Cost.** A job with a failing pair takes one more round. A hold tells the analyst whether a difference is of under ten people at some site. Two held scans that leave out different people at one site need a second approval, and a tiny scan needs at least two.

**Test.** `two_scans_that_are_held_for_one_site_need_an_approval_of_their_own_difference` in `crates/disclosure`, and `test_an_approval_does_not_cover_a_pair_of_two_held_rows`.
