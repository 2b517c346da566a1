//! Gathers the signatures that accompany an export, and checks them without the consortium.
//!
//! The sites' batches vouch for every cell of every published row. The analyst who exports signs
//! the whole, and so vouches for the rest: which rows there were at the time, which were refused,
//! and the description, from which the column `SITES_SET_ASIDE` follows. Release 0.1.0's batches hold only the numbers from `N_CALLED` to `STATUS`,
//! so for those the analyst also vouches for the scan, the variants' names, the people and `SITES`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::decode::decode_within;
use cofit_core::format::{self, FormatError, Stored};
use cofit_core::{Digest, Row, VariantIndex};
use cofit_genotypes::{IdentityProof, VariantList};
use cofit_protocol::{
    Batch, BatchOutline, Certified, Charter, CharterChain, Cohort, Disagreement, PlanPins,
    ScanPins, ScanRequest, Selection, Signable, Signed, VerificationError,
};
use cofit_report::{EncodedEvidence, Provenance, Results, SetAside, Sidecar, VariantStatus};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::reader::{
    OTHER_LEADS, UNSIGNED_HETEROGENEITY, leads_of, note_mixture, verify_heterogeneity,
};
use crate::{Analyst, BatchSpool, CoordinatorApi, Error, ScanReader};

/// The number of batches that are decoded at a time, which bounds the memory for their rows.
const BATCHES_PER_STEP: usize = 256;
/// How long an export waits for the sites to accept the exporter's key. Sites that follow the
/// charter by themselves take a few seconds.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(20);
const ACCEPTANCE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// All that is needed to rebuild an export's rows. Of a plan or a freeze, it has only the digest.
#[derive(Serialize, Deserialize)]
pub struct Evidence {
    /// The digest of the sidecar's readable part.
    pub description: Digest,
    /// The text of the charter, if it was ever amended, for a reader who trusts an earlier edition.
    pub charter: Option<String>,
    /// The scan's request.
    pub request: Signed<ScanRequest>,
    /// The variants that have a row. Those that are in no batch were refused.
    pub indices: Selection,
    /// The encoded list of those variants.
    pub variants: ByteBuf,
    /// Shows that they are the frozen list's variants at those indices.
    pub proof: IdentityProof,
    /// The certified batches, as the ledger stores them. If the request asks for tests of heterogeneity,
    /// one more entry follows: their certified record, or nothing if the scan was not complete.
    pub batches: BatchSpool,
    /// The people of each plan of release 0.1.0, by the plan's digest.
    pub earlier_cohorts: BTreeMap<Digest, Cohort>,
}

impl Stored for Evidence {
    const NAME: &'static str = "an export's evidence";
    const FORMAT: u8 = 1;
}

impl Signable for Evidence {
    const DOMAIN: &'static str = "cofit export";

    /// Hashes the encoding as it is made, since it may not fit in memory.
    fn digest(&self) -> Digest {
        const { assert!(Self::FORMAT == 1, "each later format has its own domain") };
        let hasher = postcard::to_io(self, blake3::Hasher::new_derive_key(Self::DOMAIN));
        Digest(hasher.expect("the disk gives back a temporary file").finalize().into())
    }
}

/// Evidence with the signature of the analyst who exports it.
pub struct SignedEvidence(Signed<Evidence>);

impl SignedEvidence {
    /// Returns the bytes that a sidecar holds.
    pub fn to_bytes(&self) -> Vec<u8> {
        format::encode(Evidence::FORMAT, &self.0)
    }
}

impl EncodedEvidence for SignedEvidence {
    fn write_to(&self, out: &mut dyn Write) -> io::Result<()> {
        out.write_all(&format::header(Evidence::FORMAT))?;
        // postcard replaces the cause of a failure, such as a full disk, with an error of its own.
        let mut out = KeepsError { out, error: None };
        let written = postcard::to_io(&self.0, &mut out).map(drop);
        written.map_err(|error| out.error.unwrap_or_else(|| io::Error::other(error)))
    }
}

/// A writer that keeps the error with which it failed. Flushing is left to the owner of `out`.
struct KeepsError<'a> {
    out: &'a mut dyn Write,
    error: Option<io::Error>,
}

impl Write for KeepsError<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.out.write_all(bytes).map(|()| bytes.len());
        written.map_err(|error| self.error.insert(error).kind().into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The reason why an export's evidence was not accepted.
#[derive(Debug, thiserror::Error)]
pub enum EvidenceError {
    /// It cannot be decoded.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// A batch does not verify.
    #[error("{}", .0.for_reader())]
    Batch(VerificationError),
    /// It is not what an analyst of the trusted charter signed.
    #[error(
        "it was altered, or its signature is of no analyst in the charter that you trust; if the \
         exporter joined later, get a later edition from the consortium"
    )]
    Unsigned,
    /// Its batches are of plans that disagree in this way.
    #[error("its rows are of {0}")]
    Mixed(Disagreement),
    /// The temporary copy of its batches cannot be read.
    #[error("cannot read a temporary file: {0}")]
    Unreadable(#[from] io::Error),
    /// Its parts contradict each other in this way.
    #[error("{0}")]
    Inconsistent(&'static str),
}

impl From<VerificationError> for EvidenceError {
    fn from(error: VerificationError) -> Self {
        Self::Batch(error)
    }
}

/// The rows that an export's evidence proves.
pub struct ProvenExport {
    /// The rows, over a list of only those variants that have one.
    pub results: Results,
    /// The scan's request.
    pub request: Signed<ScanRequest>,
    /// The name of the analyst who exported.
    pub exporter: String,
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), EvidenceError> {
    if holds { Ok(()) } else { Err(EvidenceError::Inconsistent(otherwise)) }
}

impl Evidence {
    /// Gathers the evidence for `results`, which `reader` has read from these batches.
    pub(crate) fn gather(
        charter: &CharterChain,
        reader: &ScanReader,
        results: &Results,
        batches: BatchSpool,
    ) -> Self {
        let has_row = |&variant: &VariantIndex| {
            !matches!(results.get(variant), VariantStatus::Unasked | VariantStatus::Pending)
        };
        let indices: Selection = (0..results.list.len()).filter(has_row).collect();
        let excerpt = results.list.encoded_excerpt(indices.iter());
        Self::of(charter, reader, indices, excerpt, batches)
    }

    /// Assembles the evidence for the rows at `indices`, given the encoded excerpt of their variants.
    pub(crate) fn of(
        charter: &CharterChain,
        reader: &ScanReader,
        indices: Selection,
        (variants, proof): (Vec<u8>, IdentityProof),
        mut batches: BatchSpool,
    ) -> Self {
        let request = reader.request().clone();
        if request.body.tests_heterogeneity() {
            batches.push(reader.heterogeneity.as_deref().unwrap_or_default());
        }
        Self {
            description: Digest::default(),
            charter: (charter.editions().len() > 1).then(|| charter.to_toml()),
            earlier_cohorts: reader
                .cohorts()
                .filter(|_| request.is_from_earlier_release())
                .collect(),
            request,
            indices,
            variants: variants.into(),
            proof,
            batches,
        }
    }

    /// Rebuilds the rows from the batches, each of which must be signed by its sites.
    fn rebuild(
        mut self,
        charter: &CharterChain,
        set_aside: Option<SetAside>,
    ) -> Result<Results, EvidenceError> {
        let (request, scan) = (&self.request.body, self.request.digest());
        let list = VariantList::from_bytes(&std::mem::take(&mut self.variants));
        let list = list.map_err(|_| FormatError::Damaged("an export's list of variants"))?;
        let fits =
            self.indices.is_within(u32::MAX) && self.indices.count() == u64::from(list.len());
        require(fits, "it does not list one variant for each row")?;
        let indices: Vec<_> = self.indices.iter().collect();
        let is_asked = indices.iter().all(|&variant| request.variants.contains(variant));
        require(is_asked, "a row is of a variant that was not asked for")?;
        let identities = list.proven_identities(&indices, &self.proof);

        let mut results = Results::paged(Arc::new(list), Provenance::default());
        if request.analysis.options.info {
            results.keep_info();
        }
        let (mut pins, mut tested_leads) = (ScanPins::default(), None);
        let verify =
            |bytes: &ByteBuf| Certified::<Batch>::from_bytes(bytes)?.verify_outline(charter);
        let place_of =
            |variant: &u32| indices.binary_search(variant).map_or(u32::MAX, |at| at as u32);
        let place = |variant| indices.binary_search(&variant).ok().map(|at| at as u32);
        results.set_aside = set_aside.map(|it| it.select(place).unwrap_or_default());
        let mut unread = self.batches.iter().peekable();
        while unread.peek().is_some() {
            let mut step: Vec<_> =
                unread.by_ref().take(BATCHES_PER_STEP).collect::<io::Result<_>>()?;
            if unread.peek().is_none()
                && request.tests_heterogeneity()
                && let Some(bytes) = step.pop().filter(|bytes| !bytes.is_empty())
            {
                let record = verify_heterogeneity(&bytes, &self.request, charter);
                let record = record.ok_or(EvidenceError::Inconsistent(UNSIGNED_HETEROGENEITY))?;
                let leads = Vec::from_iter(record.leads.iter().map(place_of));
                results.set_lead_columns(&leads, record.cells());
                tested_leads = Some(leads);
            }
            let batches: Result<Vec<_>, _> = step.par_iter().map(verify).collect();
            for BatchOutline { plan, sites, header, inputs, mut rows, extra_cells, may_repeat } in
                batches?
            {
                let cohort = match header {
                    Some(header) => {
                        let is_named = Some(header.identities) == identities;
                        require(is_named, "its variants are not those that the sites signed")?;
                        (header.scan == scan).then_some(header.cohort)
                    }
                    None if self.request.is_from_earlier_release() => {
                        self.earlier_cohorts.get(&plan).cloned()
                    }
                    None => None,
                };
                let cohort = cohort
                    .filter(|_| request.may_have_run_on(&sites, charter))
                    .ok_or(EvidenceError::Inconsistent("a batch belongs to another scan"))?;
                pins.accept(PlanPins::new(cohort.family(), &sites, &inputs))
                    .map_err(EvidenceError::Mixed)?;
                let Cohort { contributing, people, cases } = cohort;
                let site_set = results.add_site_set(contributing, people, cases);
                for Row { variant, .. } in &mut rows {
                    *variant = place_of(variant);
                }
                if may_repeat {
                    results.drop_repeats(&mut rows);
                }
                let are_new = results.insert_all(site_set, &rows, &extra_cells).is_ok();
                require(are_new, "a row is repeated, or is of a variant that it does not list")?;
            }
        }
        if let Some(leads) =
            tested_leads.filter(|_| results.published() == request.variants.count())
        {
            require(leads == leads_of(&results), OTHER_LEADS)?;
        }
        note_mixture(&pins, &mut results);
        (0..results.list.len()).for_each(|variant| results.mark_refused(variant));
        Ok(results)
    }
}

impl Analyst {
    /// Waits until the charter shows that the sites have accepted this analyst's key. An export
    /// carries that charter, and a reader with an earlier edition has no other reason to trust it.
    pub(crate) async fn wait_until_key_is_accepted(&mut self) -> Result<(), Error> {
        let began = tokio::time::Instant::now();
        while !self.is_key_accepted() {
            if began.elapsed() > ACCEPTANCE_TIMEOUT {
                return Err(Error::KeyNotAccepted);
            }
            tokio::time::sleep(ACCEPTANCE_POLL_INTERVAL).await;
            self.update_charter().await?;
        }
        Ok(())
    }

    fn is_key_accepted(&self) -> bool {
        let (key, editions) = (self.identity.public(), self.charter.editions());
        let lists_key =
            |charter: &Charter| charter.analysts.iter().any(|a| a.keys().any(|held| *held == key));
        let Some(first @ 1..) = editions.iter().position(|edition| lists_key(&edition.charter))
        else {
            return true;
        };
        // A later edition's sites count too, since those of the time may have left without signing.
        editions[first - 1..].iter().any(|edition| {
            let sites = &edition.charter.sites;
            let is_endorser = |key| self.charter.is_endorsed_by(first, key);
            2 * sites.iter().filter(|site| site.keys().any(is_endorser)).count() >= sites.len()
        })
    }

    /// Signs `evidence` together with the sidecar's `description`.
    ///
    /// # Panics
    ///
    /// Panics if the disk does not give back the temporary file of its batches.
    pub fn sign_evidence(&self, evidence: Evidence, description: Digest) -> SignedEvidence {
        SignedEvidence(Signed::new(Evidence { description, ..evidence }, &self.identity))
    }
}

/// Checks a sidecar against a `trusted` charter, which may be older or newer than the export, and
/// returns the rows that the export must have.
///
/// # Errors
///
/// Fails if any part of the sidecar was altered, or is not signed by members of that charter.
pub fn prove(sidecar: Sidecar, trusted: &CharterChain) -> Result<ProvenExport, EvidenceError> {
    let (version, body) = format::split(&sidecar.evidence);
    if version > Evidence::FORMAT {
        return Err(FormatError::Newer(Evidence::NAME, version).into());
    }
    // Evidence grows with the scan, so its limit on memory does too.
    let signed: Signed<Evidence> = decode_within(body, 2 * body.len() + (16 << 20))
        .ok_or(FormatError::Damaged(Evidence::NAME))?;
    drop(sidecar.evidence);
    let evidence = &signed.body;
    let offered = evidence.charter.as_deref().and_then(|text| CharterChain::from_toml(text).ok());
    let charter = offered.map_or_else(|| trusted.clone(), |chain| trusted.following_sites(&chain));
    let exporter = signed.past_analyst(&charter).map_err(|_| EvidenceError::Unsigned)?.to_owned();
    let (described, request) = (&sidecar.provenance, &evidence.request);
    require(
        evidence.description == sidecar.description
            && described.scan == request.id().0
            && described.field("phenotype") == Some(&request.body.analysis.phenotype),
        "its description of the scan was altered",
    )?;
    let request = request.clone();
    let results = signed.body.rebuild(&charter, sidecar.set_aside)?;
    Ok(ProvenExport { request, results, exporter })
}
