//! Describes how a scan was run, for the header of its exported results.

use cofit_protocol::CharterChain;
use cofit_protocol::analyst::Snapshot;
use cofit_report::Provenance;

/// Returns the provenance fields that come from the charter and the scan's request and status.
pub fn provenance(charter: &CharterChain, snapshot: &Snapshot) -> Provenance {
    let request = &snapshot.request.body;
    let analyst = snapshot.request.past_analyst(charter).unwrap_or("(revoked)").to_owned();
    let fields = [
        ("consortium", charter.name.clone()),
        ("analyst", analyst),
        ("state", snapshot.status.state.to_string()),
        ("phenotype", request.analysis.phenotype.clone()),
        ("covariates", request.analysis.covariates.join(",")),
        ("site_intercepts", request.analysis.site_intercepts.to_string()),
        ("freeze", request.freeze.to_string()),
        ("version", env!("CARGO_PKG_VERSION").to_owned()),
    ];
    let fields = fields.into_iter().chain(request.analysis.described_options());
    let approvals = &snapshot.status.approvals;
    let fields =
        fields.chain((!approvals.is_empty()).then(|| ("approved_by", approvals.join("; "))));
    let losses = snapshot.accepted_losses.iter().map(|loss| ("ledger_loss", loss.clone()));
    let fields = fields.chain(losses);
    Provenance {
        scan: snapshot.request.id().0,
        fields: fields.map(|(name, value)| (name.into(), value)).collect(),
    }
}
