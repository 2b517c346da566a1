//! Makes a scratch ledger as large as if its scans were genome-wide, for `bench/takeover.py`.
//!
//!     cargo run --release -p cofit-ledger --example pad -- URL BATCHES TOGETHER SCAN...
//!
//! Each scan gets BATCHES numbered copies of its first batch, of which each entry has TOGETHER, and so no
//! longer exports. The log also gets documents of the size of a genome's freeze.

use cofit_ledger::{Entry, RecordFilter};

const VARIANTS: u32 = 512;
const FREEZE_PARTS: u8 = 10;
const FREEZE_PART_BYTES: usize = 10_000_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    cofit_ledger::run_helper_if_asked();
    let words: Vec<_> = std::env::args().skip(1).collect();
    let [url, batches, together, scans @ ..] = &words[..] else {
        return Err(
            "give a ledger, a number of batches, how many an entry has, and the scans".into()
        );
    };
    tokio::runtime::Runtime::new()?.block_on(pad(url, batches.parse()?, together.parse()?, scans))
}

async fn pad(
    url: &str,
    batches: u32,
    together: u32,
    scans: &[String],
) -> Result<(), Box<dyn std::error::Error>> {
    let ledger = cofit_ledger::open(url).await?;
    for part in 0..FREEZE_PARTS {
        let (key, body) = (format!("padding/{part}"), vec![part; FREEZE_PART_BYTES]);
        ledger.append(None, vec![Entry::Document { key, body }]).await?;
    }
    let mut originals = Vec::new();
    for scan in scans {
        let mut page = ledger.records(RecordFilter::Batches(scan.clone()), 0, u64::MAX, 0).await?;
        let Some(Entry::Batch { body, note, .. }) = page.pop().map(|first| first.into_entry())
        else {
            return Err(format!("scan {scan} has no batch").into());
        };
        let words = u32::try_from(ledger.published(scan).await?.len())?;
        originals.push((scan, body, note, (64 * words).div_ceil(VARIANTS)));
    }
    for batch in (0..batches).step_by(together as usize) {
        let copies = originals.iter().map(|(scan, body, note, first_free)| Entry::Batch {
            scan: scan.to_string(),
            variants: ((first_free + batch) * VARIANTS..)
                .take((together * VARIANTS) as usize)
                .collect(),
            body: [&body.repeat(together as usize), &batch.to_le_bytes()[..]].concat(),
            note: note.clone(),
        });
        ledger.append(None, copies.collect()).await?;
    }
    Ok(())
}
