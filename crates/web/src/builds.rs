//! Remembers the freezes' genome builds. A position means something only on its own build.

use std::collections::BTreeMap;

use cofit_client::{CoordinatorApi, Error, genome_build};
use cofit_core::Digest;
use cofit_protocol::analyst::{Reply, Request};
use parking_lot::Mutex;

use crate::local_client::LocalClient;

/// The usual name of a genome build, if it is known.
pub(crate) type Build = Option<String>;

/// Each freeze's build, with the newest freeze at the time, since a later one can state or correct it.
#[derive(Default)]
pub(crate) struct FreezeBuilds(Mutex<BTreeMap<Digest, (Option<Digest>, Build)>>);

impl FreezeBuilds {
    pub(crate) async fn get(
        &self,
        mut client: LocalClient,
        freeze: Digest,
    ) -> Result<Build, Error> {
        let Reply::Freezes(all) = client.ask(Request::Freezes).await? else { unreachable!() };
        let newest = all.last().copied();
        if let Some((_, build)) = self.0.lock().get(&freeze).filter(|known| known.0 == newest) {
            return Ok(build.clone());
        }
        let build = genome_build(&mut client, freeze).await?;
        self.0.lock().insert(freeze, (newest, build.clone()));
        Ok(build)
    }
}

/// Returns whether two builds are known to differ.
pub(crate) fn differ(one: &Build, other: &Build) -> bool {
    one.is_some() && other.is_some() && one != other
}
