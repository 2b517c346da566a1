# A public deposit has the approver's name and reason

**Status.** Fixed.

**Found by.** A trial of a consortium's whole paper.

**How it showed.** GWAS-SSF's `author_notes`, which the GWAS Catalog publishes, had `approved_by` with the reason. Parquet's footer and the sidecar had it too, and all three had the same of an accepted loss.

**Cause.** Every field of the provenance went into every export.

**Fix.** `Provenance::exported_fields` is the one way into an export. It drops the approvals, and gives a loss as a digest, by which a later export still knows whether it may replace the file.

**Cost.** Who approved a scan must be read from its status, its page or its report.

**Test.** `no_exported_file_has_an_approvers_name_or_reason` in `crates/report/tests/report/formats.rs`.
