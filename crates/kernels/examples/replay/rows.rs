//! Sums up the fitted rows, and compares them with those of another run.

use std::collections::BTreeMap;
use std::path::Path;

use cofit_core::{Digest, Outcome, Row};

/// Writes a row as its name, its status and its numbers, of which every bit survives.
fn line(scan: &str, row: &Row) -> String {
    let (status, numbers) = match row.outcome {
        Outcome::Fitted(_, it) => (format!("{:?}", it.method), [it.beta, it.se, it.log10p]),
        Outcome::Withheld(rule) => (format!("{rule:?}"), [0.0; 3]),
        Outcome::Collinear(_) => ("Collinear".into(), [0.0; 3]),
        Outcome::NoConvergence(_) => ("NoConvergence".into(), [0.0; 3]),
    };
    format!(
        "{scan}:{}\t{status}\t{:e}\t{:e}\t{:e}\n",
        row.variant, numbers[0], numbers[1], numbers[2]
    )
}

fn parse(text: &str) -> BTreeMap<&str, (&str, Vec<f64>)> {
    let rows = text.lines().map(|line| Vec::from_iter(line.split('\t')));
    rows.map(|it| (it[0], (it[1], it[2..].iter().flat_map(|x| x.parse()).collect()))).collect()
}

/// Prints the rows' digest and statuses. Compares them with the `file`, or writes it if there is none.
pub(crate) fn report<'a>(
    scans: impl Iterator<Item = (&'a str, &'a Vec<Row>)>,
    file: Option<&Path>,
) {
    let lines = scans.flat_map(|(scan, rows)| rows.iter().map(move |row| line(scan, row)));
    let (text, mut statuses) = (String::from_iter(lines), BTreeMap::<_, usize>::new());
    let rows = parse(&text);
    rows.values().for_each(|(status, _)| *statuses.entry(status).or_default() += 1);
    println!("rows {}: {statuses:?}", &Digest::of("rows", &text).to_string()[..8]);
    let Some(file) = file else { return };
    let Ok(earlier) = std::fs::read_to_string(file) else {
        return std::fs::write(file, &text).expect("the file of rows is writable");
    };
    let (mut compared, mut unequal, mut other_status, mut worst) = (0, 0, 0, [0.0f64; 3]);
    for (before, now) in parse(&earlier).iter().filter_map(|(name, it)| Some((it, rows.get(name)?)))
    {
        compared += 1;
        unequal += usize::from(before != now);
        other_status += usize::from(before.0 != now.0);
        for (i, worst) in worst.iter_mut().enumerate().filter(|_| before.0 == now.0) {
            *worst = worst.max((before.1[i] - now.1[i]).abs());
        }
    }
    let [beta, se, log10p] = worst;
    println!(
        "of {compared} rows in both runs, {unequal} differ in some bit and {other_status} in status; \
         BETA by at most {beta:.1e}, SE {se:.1e}, LOG10P {log10p:.1e}"
    );
}
