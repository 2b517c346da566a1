//! Tells an analyst who submits very many scans how much disk space their rows and the sites' histories will need.

use cofit_protocol::ScanRequest;
use cofit_protocol::keeping::KEEPERS;
use cofit_site::ledger_copy::DEFAULT_QUOTA_BYTES;

/// What to allow for one copy of a row. Tuned: it is about twice what a week's rows took.
const BYTES_PER_ROW: u64 = 50;
/// Fewer rows get no notice. A week of scans has about a quarter as many.
const MIN_ROWS: u64 = 1_000_000_000;
const COPIES: u64 = KEEPERS as u64;
/// The number of a site's people for which the history's size is stated. No analyst knows the sites' sizes.
const PEOPLE: u64 = 100_000;
/// A smaller history gets no notice. A week of scans adds about a twentieth as much.
const MIN_HISTORY_BYTES: u64 = 5_000_000_000;

/// Prints a notice if the `requests` ask for very many rows.
pub(crate) fn note_disk_need(requests: &[ScanRequest]) {
    let sizes = requests.iter().map(|it| (it.variants.count(), it.sites.len() as u64));
    let models = requests.iter().map(|it| &it.analysis);
    let columns = models.map(|it| 1 + it.covariates.len() + it.site_covariates.len());
    for text in notice(sizes).into_iter().chain(history_notice(columns.sum())) {
        eprintln!("notice: {text}");
    }
}

/// Returns a notice for scans that have so many numeric `columns` in all. The history has a copy of a
/// covariate for each set of people with which it was scanned.
fn history_notice(columns: usize) -> Option<String> {
    let bytes = PEOPLE * (size_of::<f64>() * columns) as u64;
    (bytes >= MIN_HISTORY_BYTES).then(|| {
        format!(
            "if their traits are missing for different people, the disclosure checks of these scans may keep {} GB in each site's `history_dir` for every 100,000 of its people",
            bytes.div_ceil(1_000_000_000)
        )
    })
}

/// Returns that notice, given each scan's numbers of variants and of sites.
fn notice(scans: impl Iterator<Item = (u64, u64)> + Clone) -> Option<String> {
    let rows: u64 = scans.clone().map(|(variants, _)| variants).sum();
    let of_site = |(variants, sites): (u64, u64)| variants * COPIES / sites.max(COPIES);
    let at_site = BYTES_PER_ROW * scans.map(of_site).sum::<u64>();
    let gigabytes = |bytes: u64| bytes.div_ceil(1_000_000_000);
    let advice = match at_site > DEFAULT_QUOTA_BYTES {
        true => {
            ". That exceeds the default `ledger_quota_mb`, and scans wait once the sites are full"
        }
        false => "",
    };
    (rows >= MIN_ROWS).then(|| {
        format!(
            "the rows of these scans may take {} GB at the coordinator and {} GB at each site{advice}",
            gigabytes(BYTES_PER_ROW * rows),
            gigabytes(at_site)
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_study_is_told_its_size_and_whether_the_default_quota_holds_it() {
        let of = |scans, sites| notice(std::iter::repeat_n((9_000_000, sites), scans));
        assert_eq!(of(30, 14), None);
        assert!(
            of(1000, 14).unwrap().ends_with("450 GB at the coordinator and 161 GB at each site")
        );
        assert!(of(2500, 14).unwrap().contains("402 GB at each site. That exceeds the default"));
        assert!(of(1000, 3).unwrap().contains("450 GB at each site. That exceeds the default"));
    }

    #[test]
    fn only_a_large_study_is_told_the_size_of_its_history() {
        assert_eq!(history_notice(30 * 12), None);
        assert!(history_notice(2500 * 12).unwrap().contains("may keep 24 GB in each site's"));
    }
}
