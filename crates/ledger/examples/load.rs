//! Publishes one made-up scan to a scratch ledger, reads it back, and refills the ledger.
//!
//!     cargo run --release -p cofit-ledger --example load -- URL [BATCHES] [BATCHES_PER_APPEND]

use std::time::{Duration, Instant, SystemTime};

use cofit_ledger::maintenance::{salvage, scrub};
use cofit_ledger::{Entry, Ledger, LedgerError, RecordFilter};

const VARIANTS: u32 = 512;
const BODY_BYTES: usize = 24_000;

fn body(batch: u32) -> Vec<u8> {
    batch.to_le_bytes().repeat(BODY_BYTES / 4)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    cofit_ledger::run_helper_if_asked();
    let url = std::env::args().nth(1).ok_or("give a directory or a postgres:// URL")?;
    let number = |place, default| std::env::args().nth(place).map_or(Ok(default), |n| n.parse());
    tokio::runtime::Runtime::new()?.block_on(run(&url, number(2, 17_579)?, number(3, 1)?))
}

async fn run(url: &str, batches: u32, together: u32) -> Result<(), Box<dyn std::error::Error>> {
    let ledger = cofit_ledger::open(url).await?;
    let scan = format!("load-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_millis());
    let (start, mut longest, mut last_error) = (Instant::now(), Duration::ZERO, None);
    for first in (0..batches).step_by(together as usize) {
        let entries = (first..batches.min(first + together)).map(|batch| Entry::Batch {
            scan: scan.clone(),
            variants: (batch * VARIANTS..(batch + 1) * VARIANTS).collect(),
            body: body(batch),
            note: Vec::new(),
        });
        let (entries, asked) = (entries.collect::<Vec<_>>(), Instant::now());
        loop {
            match ledger.append(None, entries.clone()).await {
                Ok(_) | Err(LedgerError::AlreadyPublished) => break,
                Err(error @ LedgerError::Corrupt(_)) => return Err(error.into()),
                Err(error) if last_error.replace(error.clone()) != Some(error.clone()) => {
                    eprintln!("{:.1?}: {error}", start.elapsed());
                }
                Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
        longest = longest.max(asked.elapsed());
    }
    println!("appended {batches} batches in {:.2?}; longest wait {longest:.2?}", start.elapsed());

    let (start, mut after, mut read) = (Instant::now(), 0, 0);
    while read < batches {
        let page =
            ledger.records(RecordFilter::Batches(scan.clone()), after, u64::MAX, 8 << 20).await?;
        after = page.last().ok_or("acknowledged batches are missing")?.position.sequence;
        for record in page {
            assert!(record.into_body() == Some(body(read)), "batch {read} is wrong");
            read += 1;
        }
    }
    println!("read and checked them in {:.2?}", start.elapsed());
    let start = Instant::now();
    let published = ledger.progress(&scan, u64::MAX).await?.published;
    println!("progress ({published} variants) in {:.2?}", start.elapsed());
    let start = Instant::now();
    let words = ledger.published(&scan).await?.len();
    println!("bitmap ({words} words) in {:.2?}", start.elapsed());
    refill(&*ledger).await
}

/// Sets the database aside, and times the import of its log and the filling of its bodies.
async fn refill(ledger: &dyn Ledger) -> Result<(), Box<dyn std::error::Error>> {
    let log = ledger.log(0, u64::MAX, usize::MAX).await?;
    println!("set the database aside in {}", ledger.set_aside(&[]).await?);
    let (start, mut head) = (Instant::now(), Default::default());
    for page in log.chunks(4096) {
        head =
            ledger.import(head, page.iter().map(|(_, entry)| entry.clone()).collect(), 0).await?;
    }
    println!("imported {} entries in {:.2?}", head.sequence, start.elapsed());
    let start = Instant::now();
    for page in ledger.missing_bodies(0, usize::MAX).await?.chunks(128) {
        let bodies = page.iter().zip(salvage(ledger, page).await);
        ledger.fill(bodies.filter_map(|(it, body)| Some((it.sequence, body?))).collect()).await?;
    }
    println!("filled their bodies in {:.2?}", start.elapsed());
    let start = Instant::now();
    scrub(ledger).await?;
    assert!(ledger.missing_bodies(0, 1).await?.is_empty(), "bodies are still missing");
    println!("checked the database in {:.2?}", start.elapsed());
    Ok(())
}
