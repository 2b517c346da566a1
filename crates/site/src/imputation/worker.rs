//! A worker's side of imputation. Like the rest of a worker, it keeps nothing that matters.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use cofit_genotypes::{EncodedChunk, VariantList};
use cofit_imputation::model::Model;
use cofit_imputation::site::{ArrayGenotypes, Imputer};
use cofit_imputation::with_threads;
use cofit_masking::PublicKey;
use cofit_transport::{Dial, handshake};

use super::{BoxError, Imputed, Inputs, model_path};
use crate::backoff::Redial;
use crate::blocking::offload;

pub struct ImputingWorker {
    /// Where the gateway hands out imputation.
    pub gateway_address: String,
    pub gateway_key: PublicKey,
    pub array: PathBuf,
    pub variant_list: PathBuf,
    /// The gateway's, in which the worker reads the panel's model.
    pub store: PathBuf,
    pub scratch: PathBuf,
    pub threads: u32,
}

impl ImputingWorker {
    pub async fn run(self, dialer: Arc<dyn Dial>) -> Infallible {
        let (worker, mut redial) = (Arc::new(self), Redial::new("gateway, to impute"));
        loop {
            let Err(trouble) = worker.serve(&*dialer).await;
            redial.after(trouble.to_string()).await;
        }
    }

    async fn serve(self: &Arc<Self>, dialer: &dyn Dial) -> Result<Infallible, BoxError> {
        let mut link = dialer.dial(&self.gateway_address, self.gateway_key).await?;
        handshake(&mut link, None).await?;
        let inputs: Arc<Inputs> = link.receiver.recv().await?;
        let mut imputer = None;
        loop {
            let run: Vec<u32> = link.receiver.recv().await?;
            let (worker, inputs, threads) = (self.clone(), inputs.clone(), self.threads as usize);
            let imputed: Imputed;
            (imputed, imputer) = offload(move || {
                let imputed = with_threads(threads, || worker.impute(&mut imputer, &inputs, &run));
                (imputed.map_err(|trouble| trouble.to_string()), imputer)
            })
            .await;
            link.sender.send(&imputed);
        }
    }

    fn impute(
        &self,
        imputer: &mut Option<Imputer>,
        inputs: &Inputs,
        run: &[u32],
    ) -> Result<Vec<EncodedChunk>, BoxError> {
        let imputer = match imputer {
            Some(imputer) => imputer,
            None => imputer.insert(self.set_up(inputs)?),
        };
        let people = imputer.array().people().len();
        Ok(imputer.chunks(run, |_, variants| {
            let mut encoded = EncodedChunk::new(people);
            encoded.push_all(variants).expect("imputed dosages lie between 0 and 2");
            Ok(encoded)
        })?)
    }

    fn set_up(&self, inputs: &Inputs) -> Result<Imputer, BoxError> {
        let (model, list) =
            (Model::open(&model_path(&self.store))?, VariantList::read_tsv(&self.variant_list)?);
        std::fs::create_dir_all(&self.scratch)?;
        let array = ArrayGenotypes::read(&self.array, &model, &self.scratch)?;
        if Inputs::new(model.manifest().digest(), list.digest(), array.people(), &self.array)?
            != *inputs
        {
            return Err(
                "its array, variant list or store is not the gateway's; give both the same files"
                    .into(),
            );
        }
        array.matching().notices().iter().for_each(|notice| tracing::info!("{notice}"));
        Ok(Imputer::new(model, array, &list)?)
    }
}
