//! Lets all sites of a job learn something about the variant list, although only some have its file.

use cofit_core::{Digest, SecureSum};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{DeclineReason, GatewayState, gather};
use crate::blocking::run_blocking;
use crate::gateway::cache_file;
use crate::gateway::worker_pool::SiteManifest;
use cofit_worker::list_query::ListQuery;

/// Returns the answer of the first site that has the list's file, or `None` if none has it.
pub(super) async fn ask<T: DeserializeOwned>(
    site: &GatewayState,
    manifest: &SiteManifest,
    query: ListQuery,
    sum: &mut impl SecureSum,
) -> Result<Option<T>, DeclineReason> {
    // Whoever chose the genes could learn how many people carry any two variants.
    let must_agree = matches!(query, ListQuery::Genes);
    share(own_answer(site, manifest, query).await, must_agree, sum).await
}

/// Answers `query` from the list's file at this site. The result is `None` if it has none.
pub(super) fn own_answer(
    site: &GatewayState,
    manifest: &SiteManifest,
    query: ListQuery,
) -> impl Future<Output = Option<Vec<u8>>> + use<> {
    let (importer, list, asked) = (site.settings.importer.clone(), manifest.list, query.clone());
    let given = site.settings.variant_list.as_ref().and_then(|it| query.answer(it, list));
    let read = move || given.or_else(|| asked.answer(&importer?.list().ok()?, list));
    let of_worker = site.pool.ask_about_list(manifest, query);
    async move {
        match run_blocking(read).await {
            Some(own) => Some(own),
            None => of_worker.await,
        }
    }
}

/// Returns the first site's answer, given this site's `own`. It declines if those differ but `must_agree`.
pub(super) async fn share<T: DeserializeOwned>(
    own: Option<Vec<u8>>,
    must_agree: bool,
    sum: &mut impl SecureSum,
) -> Result<Option<T>, DeclineReason> {
    let Some(sender) = gather(own.is_some(), sum).await.iter().position(|&has| has) else {
        return Ok(None);
    };
    let mine = own.clone().filter(|_| sender == sum.site_index()).unwrap_or_default();
    let answer = sum.all_gather(mine).await.swap_remove(sender);
    if must_agree && own.is_some_and(|own| own != answer) {
        return Err("another site has sent genes that are not the frozen list's".into());
    }
    let answer = postcard::from_bytes(&answer);
    answer
        .map(Some)
        .map_err(|_| "another site's description of the variant list is malformed".into())
}

/// Does the same, but declines if no site has the file. Reading a list takes seconds, so the answer is saved.
pub(super) async fn ask_once<T: Serialize + DeserializeOwned>(
    site: &GatewayState,
    manifest: &SiteManifest,
    query: ListQuery,
    sum: &mut impl SecureSum,
) -> Result<T, DeclineReason> {
    let folder = site.settings.state_dir.join("list-answers");
    let path = folder.join(Digest::of("cofit list query", &(manifest.list, &query)).to_string());
    let saved = cache_file::read(&path);
    let is_saved_by_all = !gather(saved.is_some(), sum).await.contains(&false);
    if let Some(answer) = saved.filter(|_| is_saved_by_all) {
        return Ok(answer);
    }
    let answer = ask(site, manifest, query, sum).await?.ok_or(
        "no site has the file of the frozen variant list, which this scan needs; restore it where \
         `variants` in a gateway's settings names it",
    )?;
    if let Err(error) = cofit_core::private_folder::create_dir_all(folder)
        .and_then(|()| cache_file::write(&path, &answer))
    {
        tracing::warn!("cannot save {}: {error}", path.display());
    }
    Ok(answer)
}
