# After `--trust-earlier`, corrected ids are ignored

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site had removed its `.pgen` under 0.3.0, and corrected two plates in its `.psam` after the upgrade. A new freeze pinned the old ids, and 762 of 766 `OK` rows were wrong, by up to 1.8.

**Cause.** Such a store never got a record of its single inputs. The fallback looked only at the dates of present files' sidecars, and at no declaration.

**Fix.** At its first start on such a store, a node records the inputs that are left, and from then on compares them as for any store. Before that, the dates of absent files' sidecars count too. A plain copy of one of those before the upgrade therefore [blocks freezes](new-date-blocks-freezes.md).

**Test.** `an_earlier_store_notices_edits_beside_its_absent_file` and `an_earlier_store_notices_ids_that_were_corrected_before_the_upgrade` in `crates/site`.
