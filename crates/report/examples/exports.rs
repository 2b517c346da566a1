//! Writes every export and figure of a synthetic scan, and checks and times each.
//!
//!     cargo run --release -p cofit-report --example exports -- FOLDER [VARIANTS]

#[path = "../tests/report/synthetic.rs"]
mod synthetic;

use std::path::PathBuf;
use std::time::Instant;

use cofit_report::{Format, Report, compare, write_export};

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (start, outcome) = (Instant::now(), work());
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown");
    println!("{what:24} {:6.2} s, peak so far {}", start.elapsed().as_secs_f64(), peak.trim());
    outcome
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or("give a folder")?);
    let variants = std::env::args().nth(2).map_or(Ok(9_000_000), |count| count.parse())?;
    std::fs::create_dir_all(&folder)?;
    let results = timed("simulate", || synthetic::scan(variants));

    let [tsv, ssf, parquet] = ["scan.tsv", "scan.tsv.gz", "scan.parquet"].map(|n| folder.join(n));
    timed("write TSV", || write_export(&results, Format::Tsv, &tsv, |_| Vec::new()))?;
    timed("write GWAS-SSF", || write_export(&results, Format::Ssf, &ssf, |_| Vec::new()))?;
    timed("write Parquet", || write_export(&results, Format::Parquet, &parquet, |_| Vec::new()))?;
    for (what, file) in
        [("compare TSV", tsv), ("compare GWAS-SSF", ssf), ("compare Parquet", parquet)]
    {
        assert_eq!(timed(what, || compare(&results, &file))?.lacking, 0);
    }
    let report = timed("summarise and plot", || Report::new(&results));
    timed("write HTML", || report.write_html(&folder.join("report.html")))?;
    timed("write PNGs", || {
        report.manhattan.write_png(&folder.join("manhattan.png"))?;
        report.qq.write_png(&folder.join("qq.png"))
    })?;
    Ok(())
}
