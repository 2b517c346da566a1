# A list made without `--ref` can have every deletion as an insertion

**Status.** Fixed.

**Found by.** [A trial of real tools' files](../real-files-trial.md).

**How it showed.** A list came only from plink2's default BGEN, which has REF last. Anchoring corrected 855 of its 1,016 variants. Every site then set 75 indels aside, with a warning. No row was wrong.

**Cause.** Both `A>AT` and `AT>A` fit the genome, so anchoring kept the order that it was given.

**Fix.** The union marks each indel whose REF no site states, and anchoring lists both of its readings. Each site's declaration then chooses one.

**Cost.** Such an indel adds an empty row, and `ref = "listed"` cannot supply it. Listing the files with `--ref` avoids both.

**Test.** `test_a_list_from_a_bgen_has_its_deletion_after_anchoring` and `an_indel_whose_ref_no_site_states_is_anchored_both_ways`.
