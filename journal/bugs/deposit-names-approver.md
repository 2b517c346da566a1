# A public deposit has the approver's name and reason

**Status.** Fixed.

**Found by.** A trial of a consortium's whole paper.

**How it showed.** GWAS-SSF's `author_notes`, which the GWAS Catalog publishes, had `approved_by` with the reason. Parquet's footer had it too, also as a notice, and both had the same of an accepted loss.

**Cause.** Every field of the provenance went into every export.

**Fix.** Those two take only `Provenance::public_fields`, which drops the approvals, and gives a loss as a digest, by which a later export still knows whether it may replace the file.
A first fix cleaned the sidecar's fields too. That was useless, since its evidence has the plan that the sites signed, with the notice of the approval.

**Cost.** The sidecar must stay out of a deposit, as it already had to for a filtered export. A Parquet file without its sidecar has no notices.

**Test.** `only_the_sidecar_has_an_approvers_name_or_reason` in `crates/report/tests/report/formats.rs`.
