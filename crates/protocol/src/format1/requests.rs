//! Converts the requests, events and ledger positions of format 1.

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{
    Analysis, ColumnValue, Digest, Family, Firth, ModelOptions, NamedVariant, Segment, Test,
};
use cofit_masking::{PublicKey, Signature};
use serde::Serialize;

use super::{site_set, types};
use crate::analyst::{ScanControl, ScanState};
use crate::{OnSiteLoss, ScanRequest, Selection, Signable, Signed, WitnessedPosition};

pub(crate) fn scan_request(body: &[u8]) -> Result<ScanRequest, FormatError> {
    let old: types::ScanRequest = decode(ScanRequest::NAME, body)?;
    Ok(ScanRequest {
        nonce: old.nonce,
        freeze: Digest(old.freeze),
        analysis: analysis(old.analysis),
        sites: site_set(&old.sites),
        variants: Selection(old.variants),
        on_site_loss: match old.on_site_loss {
            types::OnSiteLoss::Refuse => OnSiteLoss::Refuse,
            types::OnSiteLoss::Reduce => OnSiteLoss::Reduce,
        },
        site_timeout: old.site_timeout,
        dry_run: old.dry_run,
        labels: Default::default(),
    })
}

fn analysis(old: types::Analysis) -> Analysis {
    let selector = |(column, label)| ColumnValue { column, label };
    let variant = |(variant, name)| NamedVariant { variant, name };
    let segment = |(variants, chromosome, hemizygous)| Segment { variants, chromosome, hemizygous };
    Analysis {
        phenotype: old.phenotype,
        covariates: old.covariates,
        categorical: old.categorical,
        site_covariates: Vec::new(),
        site_categorical: Vec::new(),
        filters: Vec::new(),
        family: old.family.map(Family::from),
        site_intercepts: old.site_intercepts,
        full_newton: old.full_newton,
        test: Test::Wald,
        stratum: old.stratum.map(selector),
        conditioning: old.conditioning.into_iter().map(variant).collect(),
        firth: match old.firth {
            types::Firth::Fallback => Firth::Fallback,
            types::Firth::Below(p) => Firth::Below(p),
            types::Firth::All => Firth::All,
        },
        offsets: old.offsets,
        males: old.males.map(selector),
        segments: old.segments.into_iter().map(segment).collect(),
        options: ModelOptions::with_info(old.info),
    }
}

/// A site keeps the newest ledger position that it has witnessed in a file of this type.
impl Stored for Signed<WitnessedPosition> {
    const NAME: &'static str = "a witnessed ledger position";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        decode::<types::Signed<types::LedgerPosition>>(Self::NAME, body)?.upgrade()
    }
}

impl<Old: Serialize> types::Signed<Old> {
    /// Converts the value to the current type. It keeps its digest and its signature.
    ///
    /// # Errors
    ///
    /// Fails if `T` is not the type that replaced the value's.
    pub fn upgrade<T: Signable>(&self) -> Result<Signed<T>, FormatError> {
        let bytes = postcard::to_stdvec(&self.body).expect("a decoded value serialises");
        let signer = PublicKey::from_bytes(self.signer);
        Signed::from_earlier_bytes(1, bytes, signer, Signature::from_bytes(*self.signature))
    }
}

impl From<types::Family> for Family {
    fn from(old: types::Family) -> Self {
        match old {
            types::Family::Logistic => Self::Logistic,
            types::Family::Linear => Self::Linear,
        }
    }
}

impl From<types::ScanState> for ScanState {
    fn from(old: types::ScanState) -> Self {
        match old {
            types::ScanState::Queued => Self::Queued,
            types::ScanState::Running => Self::Running,
            types::ScanState::Complete => Self::Complete,
            types::ScanState::Incomplete => Self::Incomplete,
            types::ScanState::Refused => Self::Refused,
            types::ScanState::Failed => Self::Failed,
            types::ScanState::Cancelled => Self::Cancelled,
        }
    }
}

impl From<types::ScanControl> for ScanControl {
    fn from(old: types::ScanControl) -> Self {
        match old {
            types::ScanControl::Resume => Self::Resume,
            types::ScanControl::Cancel => Self::Cancel,
            types::ScanControl::Prioritise(priority) => Self::Prioritise(priority),
        }
    }
}
