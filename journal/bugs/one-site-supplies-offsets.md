# One site can supply nearly all of the offsets

**Status.** Fixed.

**Found by.** [A review of offsets and PCs](../review-of-offsets-and-pcs.md#leaks).

**How it showed.** A site of identical twins had 94% of the polygenic offsets' squares, among five of equal size. A scan with offsets, less one without, is a sum weighted by them.

**Cause.** The plan counted the sites at which an offset varies, and did not weigh them.

**Fix.** Each segment's plan applies the limits on shares to the sites' rounded sums of squares of its offset, whether that is from a file or from `--polygenic`. A scan that fails is refused, unless those sites have set
`allow_founder_variants` or have consented to its share check. It cannot be held for an approval, since polygenic offsets exist only after the admission.

**Cost.** Two more rounds for each segment with an offset, and one more rounded total that the sites see.

**Test.** `test_a_site_of_twins_supplies_nearly_all_of_the_offsets_only_with_its_consent` in `tests/disclosure/test_shares.py`.
