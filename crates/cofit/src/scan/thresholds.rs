//! The options that set the thresholds of loci, signals and credible sets.

use cofit_report::signals::Thresholds;

/// The most signals that may be sought in a region. Each is a covariate of the others' scans.
const MAX_SIGNALS: i64 = 50;
/// Above this p-value, a region's thousand or so variants usually have one that passes by chance.
const MAX_USUAL_P: f64 = 1e-3;

/// The options for [`Thresholds`].
#[derive(clap::Args)]
#[command(next_help_heading = "Thresholds")]
pub(crate) struct ThresholdArgs {
    /// The p-value that makes a locus [default: 5e-8]
    #[arg(long, value_name = "P", value_parser = parse_probability)]
    p: Option<f64>,
    /// The conditional p-value that makes a further signal [default: 1e-6]
    #[arg(long, value_name = "P", value_parser = parse_probability)]
    signal_p: Option<f64>,
    /// The probability that a credible set reaches [default: 0.95]
    #[arg(long, value_name = "SHARE", value_parser = parse_probability)]
    coverage: Option<f64>,
    /// The most signals in a locus [default: 10]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_SIGNALS))]
    max_signals: Option<u8>,
}

/// Parses a number between zero and one, both excluded.
pub(crate) fn parse_probability(text: &str) -> Result<f64, String> {
    let value = text.parse().ok().filter(|&it: &f64| 0.0 < it && it < 1.0);
    value.ok_or("write a number above 0 and below 1, such as 5e-9 or 0.99".into())
}

impl ThresholdArgs {
    /// Returns the thresholds. Fails if one is set that needs a search for signals, and there is none.
    pub(crate) fn resolve(&self, is_stepwise: bool) -> anyhow::Result<Thresholds> {
        let Self { p, signal_p, coverage, max_signals } = *self;
        anyhow::ensure!(
            is_stepwise || signal_p.is_none() && coverage.is_none() && max_signals.is_none(),
            "--signal-p, --coverage and --max-signals are for the search for signals; add --stepwise"
        );
        for (option, value) in [("--p", p), ("--signal-p", signal_p)] {
            if let Some(value) = value.filter(|&it| it > MAX_USUAL_P) {
                eprintln!(
                    "notice: {option} {value} is passed by chance in most regions, so expect false \
                     findings; the usual thresholds are --p 5e-8 and --signal-p 1e-6"
                );
            }
        }
        let usual = Thresholds::default();
        Ok(Thresholds {
            locus_log10p: p.filter(|&it| it != 5e-8).map_or(usual.locus_log10p, |it| -it.log10()),
            signal_log10p: signal_p.map_or(usual.signal_log10p, |it| -it.log10()),
            coverage: coverage.unwrap_or(usual.coverage),
            max_signals: max_signals.map_or(usual.max_signals, usize::from),
        })
    }
}
