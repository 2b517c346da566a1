//! Splits the network at about the time when an election goes on without a skipped site.

use std::time::Duration;

use tokio::time::sleep;

use crate::lock;
use crate::lost_disks::disks::Disks;
use crate::lost_disks::splits::{cut, hold, lose_databases, try_request};

/// How long each election waits for a skipped site.
const GRACE: Duration = Duration::from_secs(30);

/// Half of the sites store an entry, and everything stops before they hear that it is published.
/// One of the others never returns. The rest of those must not elect anybody by themselves.
pub(super) async fn skip_a_site(disks: &mut Disks<'_>) {
    let (cluster, mut sites) = (disks.cluster, disks.cluster.member_sites());
    lock(&cluster.trace).count("split: a site is skipped");
    disks.rng.shuffle(&mut sites);
    let links = Vec::from_iter(sites.iter().map(|&site| (site, "*")));
    let (lagging, storing) = links.split_at(sites.len() / 2);
    cut(cluster, lagging);
    let before = lock(&cluster.trace).published.len();
    let published = async {
        while lock(&cluster.trace).published.len() == before {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = published => {}
        _ = try_request(cluster, None) => {}
    }
    sites.iter().for_each(|site| cluster.kill(site));
    lose_databases(disks).await;
    cluster.skip(sites[0]);
    cut(cluster, &[]);
    sleep(Duration::from_secs(1)).await;
    cluster.ensure_all_running();

    sleep(GRACE * disks.rng.u32(900..1050) / 1000).await;
    hold(cluster, storing);
    sleep(Duration::from_secs(4)).await;
    cut(cluster, storing);
    try_request(cluster, None).await;
    cut(cluster, &[]);
    // With two empty databases, each coordinator first wins an election and leaves the lead to the other.
    sleep(2 * GRACE).await;
}
