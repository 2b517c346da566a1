# A look-up that ran before an approved scan can be widened to the genome

**Status.** Fixed.

**Found by.** An outside test of [the fix that limits a consent to its variants](consent-covers-other-variants.md).

**How it showed.** A look-up of one variant ran. A genome-wide scan of one more person was held against it, approved and consented to. The look-up's model then ran
on every variant unheld, and gave that person's genotype at 500 of 500 variants.

**Cause.** `View::consented_against` limits only the approved column to its variants. The pair's other column may have any.

**Fix.** The history now has the extent of every scan: a digest of its variants, and their 64 longest ranges. A consent covers the other column only while its overlap with the approved scan does not grow.
A repeat on further variants gets an entry of its own. Limiting both columns alike would have let one approved look-up hold every scan of everyone.

An outside test then widened a look-up whose near copy had been approved in the distance check. A set whose overlap with an approved one grows is now tested again.

Under `standard`, a consented set of people also no longer skips the distance check. Only the consented difference is left out of the counts.

**Cost.** Earlier releases recorded no extents, so a repeat of one of their scans is held once if a site has consented to a near copy of it. Scans of everyone are not.

**Test.** `test_a_look_up_is_not_widened_by_the_approval_of_a_later_scan`, and `consents.rs` in `crates/disclosure`.
