# A look-up that ran before an approved scan can be widened to the genome

**Status.** Open.

**Found by.** An outside test of [the fix that limits a consent to its variants](consent-covers-other-variants.md).

**How it showed.** A look-up of one variant ran. A genome-wide scan of one more person was held against it, approved and consented to. The look-up's model then ran
on every variant unheld, and gave that person's genotype at 500 of 500 variants.

**Cause.** `View::consented_against` limits only the approved column to its variants. The pair's other column may have any.

**Fix.** None has been tried. Limiting both columns alike would let one approved look-up hold every scan of everyone. The history would need the variants of unapproved scans too.

**Test.** `test_a_look_up_is_not_widened_by_the_approval_of_a_later_scan`, which is expected to fail.
