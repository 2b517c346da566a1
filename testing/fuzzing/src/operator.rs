//! Targets for what operators type: settings files, ledger URLs and command lines.

use std::ffi::OsString;
use std::time::Duration;

use clap::Parser;
use cofit::config::{
    AnalystConfig, CoordinatorConfig, CustodianConfig, GatewayConfig, Loaded, WorkerConfig,
};
use cofit::scan::{SubmitArgs, requests};
use cofit_masking::Identity;
use cofit_protocol::CharterChain;
use tokio::time::timeout;

use crate::consortium::in_virtual_time;
use crate::files::{file_of, split};
use crate::nodes::recorded_analyst;

/// Reads the input as a charter, a key file, a list of withdrawals, and each role's settings.
pub(crate) fn settings(input: &[u8]) {
    let file = file_of(input, ".toml");
    let path = file.path();
    let samples = &crate::fixture::sample_ids();
    let cohort =
        cofit_phenotypes::GenotypedSamples { digest: Default::default(), samples, families: &[] };
    let folder = cofit_core::durable::folder_of(path);
    let withdrawals = cofit_phenotypes::WithdrawalList::new(Some(path), path, folder, folder);
    let _ = (Identity::load(path), withdrawals.inspect(cohort));
    if let Ok(Ok(charter)) =
        std::fs::read_to_string(path).map(|text| CharterChain::from_toml(&text))
    {
        let again = CharterChain::from_toml(&charter.to_toml());
        assert_eq!(again.expect("a charter reads back").fingerprint(), charter.fingerprint());
    }
    let _ = (Loaded::<AnalystConfig>::read(path), Loaded::<CustodianConfig>::read(path));
    let _ = Loaded::<GatewayConfig>::read(path).and_then(|gateway| gateway.store_importer());
    let _ = Loaded::<WorkerConfig>::read(path).and_then(|worker| worker.store_importer());
    if let Ok(url) = Loaded::<CoordinatorConfig>::read(path).map(|config| config.ledger_url()) {
        // Its certificates may be any file on the machine, and some of those never end.
        if url.split_once('?').is_none_or(|(_, options)| !options.contains(['/', '%'])) {
            let _ = cofit_ledger::check_url(&url);
        }
    }
}

/// Parses the input as a command line with one word on each line, followed by a file for
/// `--extract` or `--traits`.
///
/// The options of `scan submit` are also resolved against a freeze.
pub(crate) fn options(input: &[u8]) {
    let (line, listed) = split(input);
    let (line, file) = (String::from_utf8_lossy(line), file_of(listed, ".txt"));
    let mut words = vec![OsString::from("cofit")];
    for word in line.lines() {
        match word.split('=').next() {
            Some(option @ ("--extract" | "--traits")) => {
                words.extend([option.into(), file.path().into()])
            }
            _ => words.push(word.into()),
        }
    }
    if !line.starts_with('-') {
        return drop(cofit::Cli::try_parse_from(words));
    }
    let Ok(args) = SubmitArgs::try_parse_from(words) else { return };
    let mut analyst = recorded_analyst(None);
    let made = async { timeout(Duration::from_secs(1), requests(&mut analyst, &args)).await };
    let made = in_virtual_time(made).expect("every response was recorded");
    for request in made.iter().flatten() {
        let _ = (request.analysis.check_size(), request.analysis.to_string(), request.id());
    }
}
