//! A worker's side of imputation. It keeps only a cache, so it may crash at any time.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use cofit_genotypes::{EncodedChunk, VariantList};
use cofit_imputation::model::Model;
use cofit_imputation::site::{ArrayGenotypes, Imputer};
use cofit_imputation::with_threads;
use cofit_masking::PublicKey;
use cofit_transport::{Dial, handshake};

use super::{ImputationInputs, ImputedRun, SiteArray, array_digest, model_path};
use crate::BoxError;
use cofit_transport::backoff::Backoff;
use cofit_transport::blocking::run_blocking;

/// The settings of the part of a worker that imputes, which [`ImputingWorker::run`] starts.
pub struct ImputingWorker {
    /// The `host:port` at which the gateway listens for imputation. It is not the address for
    /// scans.
    pub gateway_address: String,
    /// The key that the gateway must prove that it holds.
    pub gateway_key: PublicKey,
    /// The file of phased array genotypes, which must be the same as the gateway's.
    pub array: PathBuf,
    /// The consortium's variant list.
    pub variant_list: PathBuf,
    /// The gateway's store, from whose directory the worker reads the panel's model.
    pub store: PathBuf,
    /// The directory for temporary files.
    pub scratch: PathBuf,
    /// The number of threads that impute.
    pub threads: u32,
}

impl ImputingWorker {
    /// Imputes the runs that the gateway assigns, for ever, and connects again after any error.
    ///
    /// # Cancel safety
    ///
    /// The future may be dropped at any time. The gateway assigns an unfinished run to another
    /// worker.
    pub async fn run(self, dialer: Arc<dyn Dial>) -> Infallible {
        let (worker, mut backoff) = (Arc::new(self), Backoff::new("gateway, to impute"));
        loop {
            let Err(error) = worker.serve(&*dialer).await;
            backoff.wait(error.to_string()).await;
        }
    }

    async fn serve(self: &Arc<Self>, dialer: &dyn Dial) -> Result<Infallible, BoxError> {
        let mut link = dialer.dial(&self.gateway_address, self.gateway_key).await?;
        handshake(&mut link, None).await?;
        let inputs: Arc<ImputationInputs> = link.receiver.recv().await?;
        let mut imputer = None;
        loop {
            let run: Vec<u32> = link.receiver.recv().await?;
            let (worker, inputs, threads) = (self.clone(), inputs.clone(), self.threads as usize);
            let imputed: ImputedRun;
            (imputed, imputer) = run_blocking(move || {
                let imputed = with_threads(threads, || worker.impute(&mut imputer, &inputs, &run));
                (imputed.map_err(|error| error.to_string()), imputer)
            })
            .await;
            link.sender.send(&imputed);
        }
    }

    /// Imputes one run. The first run on a link opens the `imputer`, and later ones reuse it.
    fn impute(
        &self,
        imputer: &mut Option<Imputer>,
        inputs: &ImputationInputs,
        run: &[u32],
    ) -> Result<Vec<EncodedChunk>, BoxError> {
        let imputer = match imputer {
            Some(imputer) => imputer,
            None => imputer.insert(self.open_imputer(inputs)?),
        };
        let samples = imputer.array().people().len();
        Ok(imputer.chunks(run, |_, variants| {
            let mut encoded = EncodedChunk::new(samples);
            encoded.push_all(variants).expect("imputed dosages lie between 0 and 2");
            Ok(encoded)
        })?)
    }

    /// Reads the model, the variant list and the array, and checks them against the gateway's
    /// `inputs`.
    fn open_imputer(&self, inputs: &ImputationInputs) -> Result<Imputer, BoxError> {
        let (model, list) =
            (Model::open(&model_path(&self.store))?, VariantList::read_tsv(&self.variant_list)?);
        cofit_core::private_folder::create_dir_all(&self.scratch)?;
        // The array is hashed before and after it is read, in case it is replaced meanwhile.
        let was_same = array_digest(&self.array)? == inputs.array;
        let array = ArrayGenotypes::read(&self.array, &inputs.declared, &model, &self.scratch)?;
        let ImputationInputs { declared, excluded, .. } = inputs.clone();
        if !was_same
            || ImputationInputs::new(
                model.manifest().digest(),
                list.digest(),
                array.people(),
                &SiteArray { path: &self.array, declared, excluded },
            )? != *inputs
        {
            return Err(
                "its array, variant list or store is not the gateway's; give both the same files"
                    .into(),
            );
        }
        let mut imputer = Imputer::new(model, array, &list)?;
        imputer.exclude(&inputs.excluded);
        Ok(imputer)
    }
}
