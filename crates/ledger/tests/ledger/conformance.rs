//! What every back end must do. Each check gets two handles on one empty ledger.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::{LedgerPosition, LogEntry};
use cofit_ledger::maintenance::scrub;
use cofit_ledger::maintenance::{LedgerCopy, backup, replay};
use cofit_ledger::{
    ArchiveStep, Entry, Ledger, LedgerError, MemoryLedger, PublishedCount, RecordFilter, Result,
};

macro_rules! conformance {
    ($fresh:ident) => {
        conformance!($fresh: starts_empty, reads_back_ranges, a_key_is_written_once,
            a_variant_is_published_once, racing_writers_publish_each_variant_once,
            pages_are_bounded, leases_fence, every_lease_of_a_commit_fences, the_watermark_only_rises,
            renewing_extends_only_the_leases_that_are_still_held,
            positions_depend_on_the_entries_alone, a_backup_restores_the_same_chain,
            a_log_is_imported_and_filled, repeated_keys_and_variants_are_imported, a_new_term_fences,
            an_import_publishes_as_far_as_it_reaches, only_a_retired_scans_bodies_are_deleted,
            setting_aside_starts_afresh, only_an_unpublished_tail_is_dropped, long_stretches_are_claimed_and_found, batches_are_found_by_their_variants);
    };
    ($fresh:ident: $($check:ident),*) => {$(
        #[tokio::test]
        async fn $check() {
            let (_guard, handles) = $fresh().await;
            crate::conformance::$check(handles).await;
        }
    )*};
}

type Handles = [Arc<dyn Ledger>; 2];

pub(crate) const ALL: u64 = u64::MAX;
pub(crate) const LONG: Duration = Duration::from_secs(3600);

pub(crate) fn event(key: Option<&str>, body: &str) -> Entry {
    Entry::Event { key: key.map(Into::into), body: body.into() }
}

pub(crate) fn document(key: &str, body: &str) -> Entry {
    Entry::Document { key: key.into(), body: body.into() }
}

pub(crate) fn batch(scan: &str, variants: impl IntoIterator<Item = u32>, body: &str) -> Entry {
    let variants = variants.into_iter().collect();
    Entry::Batch { scan: scan.into(), variants, body: body.into(), note: body.into() }
}

/// Returns the numbers and bodies of a page of batches. A missing body is empty.
pub(crate) async fn batches(
    ledger: &dyn Ledger,
    scan: &str,
    after: u64,
    upto: u64,
    max_bytes: usize,
) -> Result<Vec<(u64, Vec<u8>)>> {
    let page = ledger.records(RecordFilter::Batches(scan.into()), after, upto, max_bytes).await?;
    Ok(page
        .into_iter()
        .map(|it| (it.position.sequence, it.into_body().unwrap_or_default()))
        .collect())
}

fn numbered(bodies: &[(u64, &str)]) -> Vec<(u64, Vec<u8>)> {
    bodies.iter().map(|&(sequence, body)| (sequence, body.into())).collect()
}

fn entries_of_every_kind() -> Vec<Entry> {
    vec![
        event(None, "e1"),
        batch("a", [0, 63, 64], "a1"),
        document("d", "d1"),
        batch("b", [0, u32::MAX], "b1"),
        event(Some("k"), "e2"),
        batch("a", [], "a2"),
        batch("a", [1, 200], "a3"),
    ]
}

pub(crate) async fn starts_empty([ledger, _]: Handles) {
    assert_eq!(ledger.head().await, Ok(LedgerPosition::default()));
    assert_eq!(ledger.append(None, vec![]).await, Ok(LedgerPosition::default()));
    assert_eq!(ledger.contains(LedgerPosition::default()).await, Ok(true));
    assert_eq!(ledger.witnessed().await, Ok(0));
    assert_eq!(ledger.events(0, ALL).await, Ok(vec![]));
    assert_eq!(ledger.document("d").await, Ok(None));
    assert_eq!(ledger.progress("a", ALL).await, Ok(PublishedCount::default()));
    assert_eq!(ledger.published("a").await, Ok(vec![]));
    assert_eq!(ledger.leases().await, Ok(vec![]));
}

pub(crate) async fn reads_back_ranges([writer, ledger]: Handles) {
    let head = writer.append(None, entries_of_every_kind()).await.unwrap();
    assert_eq!((head.sequence, ledger.head().await), (7, Ok(head)));
    assert_eq!(ledger.contains(head).await, Ok(true));
    for sequence in [0, 6, 8, ALL] {
        assert_eq!(ledger.contains(LedgerPosition { sequence, ..head }).await, Ok(false));
    }
    assert_eq!(ledger.events(0, ALL).await, Ok(numbered(&[(1, "e1"), (5, "e2")])));
    assert_eq!(ledger.events(1, 4).await, Ok(vec![]));
    assert_eq!(ledger.document("d").await, Ok(Some("d1".into())));
    assert_eq!(ledger.document("k").await, Ok(None));
    assert_eq!(batches(&*ledger, "a", 2, 6, usize::MAX).await, Ok(numbered(&[(6, "a2")])));
    assert_eq!(
        ledger.progress("a", 5).await,
        Ok(PublishedCount { published: 3, note: "a1".into() })
    );
    assert_eq!(
        ledger.progress("a", ALL).await,
        Ok(PublishedCount { published: 5, note: "a3".into() })
    );
    assert_eq!(ledger.published("a").await, Ok(vec![1 << 63 | 3, 1, 0, 1 << 8]));
}

pub(crate) async fn a_key_is_written_once([one, two]: Handles) {
    let first = vec![event(Some("k"), "e1"), event(Some("k"), "e2"), document("k", "d1")];
    let head = one.append(None, first).await.unwrap();
    assert_eq!(two.append(None, vec![event(Some("k"), "e3"), document("k", "d2")]).await, Ok(head));
    two.append(None, vec![event(None, "e"), event(None, "e")]).await.unwrap();
    assert_eq!(one.events(0, ALL).await, Ok(numbered(&[(1, "e1"), (3, "e"), (4, "e")])));
    assert_eq!(one.document("k").await, Ok(Some("d1".into())));
}

pub(crate) async fn a_variant_is_published_once([one, two]: Handles) {
    let head = one.append(None, vec![batch("a", (0..512).filter(|v| *v != 70), "")]).await.unwrap();
    for entries in [
        vec![event(None, ""), batch("a", [600], ""), batch("a", [63, 70], "")],
        vec![batch("a", [600], ""), batch("a", [600], "")],
        vec![batch("a", [600, 600], "")],
    ] {
        assert_eq!(two.append(None, entries).await, Err(LedgerError::AlreadyPublished));
        assert_eq!(two.head().await, Ok(head));
    }
    two.append(None, vec![batch("a", [70, 600], ""), batch("b", 0..512, "")]).await.unwrap();
    assert_eq!(one.progress("a", ALL).await.unwrap().published, 513);
}

pub(crate) async fn racing_writers_publish_each_variant_once(handles: Handles) {
    let races = (0..40).map(|n| {
        let ledger = &handles[n as usize % 2];
        ledger.append(None, vec![batch("a", n / 2 * 50..n / 2 * 50 + 50, "")])
    });
    let outcomes = futures::future::join_all(races).await;
    let losers = outcomes.iter().filter(|o| **o == Err(LedgerError::AlreadyPublished));
    assert_eq!(losers.count(), 20, "{outcomes:?}");
    assert_eq!(handles[0].head().await.unwrap().sequence, 20);
    assert_eq!(handles[0].progress("a", ALL).await.unwrap().published, 1000);
}

pub(crate) async fn pages_are_bounded([ledger, _]: Handles) {
    ledger.append(None, (0..1200).map(|v| batch("a", [v], "0123456789")).collect()).await.unwrap();
    for (max_bytes, expected) in [(0, 1), (29, 2), (30, 3), (usize::MAX, 1199)] {
        let page = batches(&*ledger, "a", 1, ALL, max_bytes).await.unwrap();
        assert_eq!((page[0].0, page.len()), (2, expected));
    }
}

pub(crate) async fn leases_fence([one, two]: Handles) {
    let first = one.lease("a", "one", LONG).await.unwrap().unwrap();
    assert_eq!(two.lease("a", "two", LONG).await, Ok(None));
    assert_eq!(two.leases().await, Ok(vec![("a".into(), "one".into())]));

    // Expiry alone fences nobody; a new holder does.
    assert_eq!(one.lease("a", "one", Duration::ZERO).await, Ok(Some(first.clone())));
    assert_eq!(two.leases().await, Ok(vec![]));
    let head = one.append(Some(&first), vec![event(None, "")]).await.unwrap();
    let second = two.lease("a", "two", LONG).await.unwrap().unwrap();
    assert!(second.token > first.token);
    assert_eq!(one.append(Some(&first), vec![event(None, "")]).await, Err(LedgerError::Fenced));
    one.release(&first).await.unwrap();
    assert_eq!(two.append(Some(&second), vec![]).await, Ok(head));

    two.release(&second).await.unwrap();
    assert_eq!(two.append(Some(&second), vec![]).await, Err(LedgerError::Fenced));
    assert!(two.lease("a", "two", LONG).await.unwrap().unwrap().token > second.token);
}

pub(crate) async fn renewing_extends_only_the_leases_that_are_still_held([one, two]: Handles) {
    let mut leases = Vec::new();
    for name in ["kept", "kept too", "released", "taken", "taken again"] {
        leases.push(one.lease(name, "one", Duration::ZERO).await.unwrap().unwrap());
    }
    one.release(&leases[2]).await.unwrap();
    two.lease("taken", "two", Duration::ZERO).await.unwrap().unwrap();
    one.release(&leases[4]).await.unwrap();
    one.lease("taken again", "one", Duration::ZERO).await.unwrap().unwrap();
    assert_eq!(two.renew(&leases, "two", LONG).await, Ok(vec![]));

    let mut renewed = one.renew(&leases, "one", LONG).await.unwrap();
    renewed.sort_by(|a, b| a.name.cmp(&b.name));
    assert_eq!(renewed, leases[..2]);
    let held = ["kept", "kept too"].map(|name| (name.into(), "one".into()));
    assert_eq!(two.leases().await, Ok(held.into()));
}

pub(crate) async fn every_lease_of_a_commit_fences([one, _]: Handles) {
    let mut leases = Vec::new();
    for name in ["a", "b", "c"] {
        leases.push(one.lease(name, "one", LONG).await.unwrap().unwrap());
    }
    let entries = |variant| vec![batch("a", [variant], ""), batch("c", [variant], "")];
    let head = one.append_fenced(&leases, entries(0)).await.unwrap();
    assert_eq!(head.sequence, 2);

    one.release(&leases[1]).await.unwrap();
    for _position_of_the_lost_lease in 0..3 {
        assert_eq!(one.append_fenced(&leases, entries(1)).await, Err(LedgerError::Fenced));
        leases.rotate_left(1);
    }
    assert_eq!(one.head().await, Ok(head));
}

pub(crate) async fn the_watermark_only_rises([one, two]: Handles) {
    let head = one.append(None, entries_of_every_kind()).await.unwrap();
    assert_eq!(one.confirm(5).await.unwrap().head, head);
    assert_eq!(two.confirm(3).await.unwrap().witnessed, 5);
    assert!(matches!(two.confirm(8).await, Err(LedgerError::Corrupt(_))));
    assert_eq!(two.witnessed().await, Ok(5));
}

pub(crate) async fn positions_depend_on_the_entries_alone([ledger, _]: Handles) {
    let reference = MemoryLedger::new();
    for entry in entries_of_every_kind() {
        let expected = reference.append(None, vec![entry.clone()]).await;
        assert_eq!(ledger.append(None, vec![entry]).await, expected);
    }
}

pub(crate) async fn a_backup_restores_the_same_chain([ledger, _]: Handles) {
    let [live, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open = |folder: &tempfile::TempDir| LedgerCopy::open_directory(folder.path());
    assert!(matches!(open(&directory), Err(LedgerError::Absent(_))));
    let original = cofit_ledger::SqliteLedger::open(live.path()).await.unwrap();
    let head = original.append(None, entries_of_every_kind()).await.unwrap();
    original.confirm(4).await.unwrap();
    assert_eq!(backup(&open(&live).unwrap(), directory.path()).await, Ok(head));
    let copy = open(&directory).unwrap();
    assert_eq!(replay(&copy, &*ledger).await, Ok(head));
    assert_eq!(ledger.witnessed().await, Ok(4));
    assert_eq!(ledger.published("a").await, original.published("a").await);

    ledger.append(None, vec![event(None, "new")]).await.unwrap();
    assert!(replay(&copy, &*ledger).await.is_err());
    let newer = original.append(None, vec![event(None, "new")]).await.unwrap();
    assert_eq!(backup(&open(&live).unwrap(), directory.path()).await, Ok(newer));
}

async fn whole_log(ledger: &dyn Ledger) -> Vec<LogEntry> {
    let log = ledger.log(0, ALL, usize::MAX).await.unwrap();
    log.into_iter().map(|(_, entry)| entry).collect()
}

pub(crate) async fn a_log_is_imported_and_filled([writer, ledger]: Handles) {
    let (original, start) = (MemoryLedger::new(), LedgerPosition::default());
    let head = original.append(None, entries_of_every_kind()).await.unwrap();
    let log = whole_log(&original).await;
    assert_eq!(writer.import(start, log.clone(), 0).await, Ok(head));
    assert_eq!(writer.import(start, log, 0).await, Err(LedgerError::Fenced));
    for (after, upto, max_bytes, length) in
        [(0, ALL, usize::MAX, 7), (2, 5, 999, 3), (3, 7, 0, 1), (9, ALL, 9, 0)]
    {
        let page = ledger.log(after, upto, max_bytes).await.unwrap();
        assert_eq!(page.len(), length);
        assert_eq!(Ok(page), original.log(after, upto, max_bytes).await);
    }
    for (sequence, position) in [(0, Some(start)), (7, Some(head)), (8, None)] {
        assert_eq!(ledger.position_at(sequence).await, Ok(position));
    }
    assert_eq!(ledger.events(0, ALL).await, original.events(0, ALL).await);
    assert_eq!(ledger.published("a").await, original.published("a").await);
    for scan in ["a", "b"] {
        assert_eq!(ledger.progress(scan, ALL).await, original.progress(scan, ALL).await);
    }
    let again = writer.append(None, vec![batch("a", [200], "")]).await;
    assert_eq!(again, Err(LedgerError::AlreadyPublished));

    writer.fill(vec![(2, "wrong".into()), (1, "e1".into()), (99, "a1".into())]).await.unwrap();
    let missing = ledger.missing_bodies(0, 100).await.unwrap();
    assert_eq!(Vec::from_iter(missing.iter().map(|body| body.sequence)), [2, 4, 6, 7]);
    assert_eq!((&*missing[1].scan, missing[1].digest), ("b", LogEntry::body_digest(b"b1")));
    assert_eq!(ledger.missing_bodies(2, 2).await.unwrap(), missing[1..3]);
    let digests = ledger.batch_digests("a", 2, ALL, 9).await.unwrap();
    assert_eq!((digests.len(), digests[1]), (2, (head, missing[3].digest)));
    assert_eq!(ledger.batch_digests("a", 2, ALL, 1).await.unwrap(), digests[..1]);
    for sequence in [2, 4, 6, 7] {
        assert_eq!(ledger.batch_body(sequence).await, Ok(None));
        let body = original.batch_body(sequence).await.unwrap().unwrap();
        writer.fill(vec![(sequence, body.clone())]).await.unwrap();
        assert_eq!(ledger.batch_body(sequence).await, Ok(Some(body)));
    }
    assert_eq!(ledger.missing_bodies(0, 100).await, Ok(vec![]));
}

/// Earlier releases wrote a key or a variant again while its first entry was damaged.
pub(crate) async fn repeated_keys_and_variants_are_imported([ledger, _]: Handles) {
    let log = vec![LogEntry::Document { key: "k".into(), body: "d".into() }; 2];
    let (variants, body) = ("[[0,1]]".into(), LogEntry::body_digest(b"rows"));
    let batch = LogEntry::Batch { scan: "a".into(), variants, note: vec![], body };
    let log = [log, vec![batch; 2]].concat();
    let head = ledger.import(LedgerPosition::default(), log.clone(), 0).await.unwrap();
    assert_eq!((head.sequence, whole_log(&*ledger).await), (4, log.clone()));
    assert_eq!(ledger.published("a").await, Ok(vec![1]));
    let head = ledger.import(head, log.clone(), 0).await.unwrap();
    assert_eq!((head.sequence, whole_log(&*ledger).await), (8, [log.clone(), log].concat()));
    assert_eq!(ledger.progress("a", 8).await.unwrap().published, 4);
    // Dropping a repetition must not free the variant.
    ledger.drop_tail(head, 3).await.unwrap();
    assert_eq!(ledger.published("a").await, Ok(vec![1]));
    let again = ledger.append(None, vec![self::batch("a", [0], "rows")]).await;
    assert_eq!(again, Err(LedgerError::AlreadyPublished));
}

pub(crate) async fn an_import_publishes_as_far_as_it_reaches([one, two]: Handles) {
    let log = || vec![LogEntry::Event { key: None, body: "event".into() }; 2];
    let head = one.import(LedgerPosition::default(), log(), 3).await.unwrap();
    assert_eq!(two.witnessed().await, Ok(2));
    assert_eq!(two.drop_tail(head, 1).await, Err(LedgerError::Fenced));
    assert_eq!(one.import(LedgerPosition::default(), log(), 4).await, Err(LedgerError::Fenced));
    let head = one.import(head, log(), 3).await.unwrap();
    one.import(head, log(), 0).await.unwrap();
    assert_eq!(two.witnessed().await, Ok(3));
}

pub(crate) fn step_of(scan: &str, number: u64) -> Entry {
    event(Some(&ArchiveStep(number).key(scan)), "step")
}

pub(crate) async fn only_a_retired_scans_bodies_are_deleted([one, two]: Handles) {
    let rows = (0..100).flat_map(|variant| ["a", "b"].map(|scan| batch(scan, [variant], "rows")));
    one.append(None, rows.collect()).await.unwrap();
    let log = whole_log(&*one).await;
    let settle = async |number, deletes| {
        while !two.settle_bodies("a", ArchiveStep(number), deletes).await? {}
        let held = async |scan| {
            let all = batches(&*one, scan, 0, ALL, usize::MAX).await.unwrap();
            all.iter().filter(|(_, body)| !body.is_empty()).count()
        };
        assert_eq!((held("b").await, scrub(&*one).await), (100, Ok(false)));
        Ok((held("a").await, one.missing_bodies(0, 999).await?.len()))
    };
    let take = async |number| one.append(None, vec![step_of("a", number)]).await.unwrap().sequence;
    assert_eq!(settle(0, true).await, Err(LedgerError::Fenced), "it is not retired");
    let retired = take(0).await;
    assert_eq!(settle(0, true).await, Err(LedgerError::Fenced), "that is not published");
    one.confirm(retired).await.unwrap();
    assert_eq!(settle(0, false).await, Ok((100, 0)));
    assert_eq!(settle(0, true).await, Ok((0, 0)));
    assert_eq!(whole_log(&*one).await[..200], log);
    assert_eq!(
        one.append(None, vec![batch("a", [5], "")]).await,
        Err(LedgerError::AlreadyPublished)
    );

    let recalling = take(1).await;
    one.fill(vec![(1, "rows".into())]).await.unwrap();
    assert_eq!(settle(0, true).await, Err(LedgerError::Fenced), "a recall has begun");
    one.confirm(recalling).await.unwrap();
    assert_eq!(settle(1, true).await, Ok((1, 99)));
}

pub(crate) async fn a_new_term_fences([one, two]: Handles) {
    let old = one.lease("a", "one", LONG).await.unwrap().unwrap();
    let head = one.append(Some(&old), vec![event(None, "")]).await.unwrap();
    assert_eq!(two.begin_term(2).await, Ok(head));
    assert_eq!(two.begin_term(2).await, Ok(head));
    assert_eq!(one.begin_term(1).await, Err(LedgerError::Fenced));
    assert_eq!(one.term().await, Ok(2));
    assert_eq!(one.append(Some(&old), vec![]).await, Err(LedgerError::Fenced));
    let renewed = one.lease("a", "one", LONG).await.unwrap().unwrap();
    assert_eq!(one.append(Some(&renewed), vec![]).await, Ok(head));
}

/// A list names such a stretch as a run, which has a table of its own.
pub(crate) async fn long_stretches_are_claimed_and_found([one, two]: Handles) {
    let bundle = batch("a", (6400..30_000).filter(|&it| it != 9000), &"b".repeat(2 << 20));
    one.append(None, vec![batch("a", [3000], "before"), bundle.clone()]).await.unwrap();
    one.confirm(2).await.unwrap();
    for _ in 0..2 {
        for repeated in
            [6400..6401, 7000..7001, 29_000..40_000, 0..6000, 3001..6401, 10_000..12_000]
        {
            let refused = two.append(None, vec![batch("a", repeated.clone(), "again")]).await;
            assert_eq!(refused, Err(LedgerError::AlreadyPublished), "{repeated:?}");
        }
        let overlapping = vec![batch("a", 40_000..50_000, "one"), batch("a", [45_000], "two")];
        assert_eq!(one.append(None, overlapping).await, Err(LedgerError::AlreadyPublished));
        let free =
            [batch("a", [9000], "gap"), batch("a", 3001..6400, "up to"), batch("b", 0..9999, "b")];
        let head = one.append(None, free.into()).await.unwrap();
        for (variants, expected) in
            [(vec![7000], vec![2]), (vec![5000, 9000, 29_999], vec![2, 3, 4])]
        {
            let filter = RecordFilter::BatchesWith("a".into(), variants);
            let found = one.records(filter, 0, ALL, usize::MAX).await.unwrap();
            assert_eq!(Vec::from_iter(found.iter().map(|it| it.position.sequence)), expected);
        }
        let bits = one.published("a").await.unwrap().iter().map(|it| it.count_ones()).sum::<u32>();
        assert_eq!((bits, one.progress("a", ALL).await.unwrap().published), (27_000, 27_000));
        assert_eq!(one.batch_digests("a", 1, ALL, 40).await.unwrap().len(), 1);
        assert_eq!(scrub(&*one).await, Ok(false));

        // The second turn has the same claims from an import, and has dropped those of the first.
        let log = whole_log(&*one).await;
        one.set_aside(&[]).await.unwrap();
        one.import(LedgerPosition::default(), log, 0).await.unwrap();
        one.drop_tail(head, 2).await.unwrap();
    }
}

pub(crate) async fn only_an_unpublished_tail_is_dropped([one, two]: Handles) {
    let kept =
        one.append(None, vec![event(None, "first"), batch("a", 0..70, "kept")]).await.unwrap();
    one.confirm(2).await.unwrap();
    let tail =
        |body| vec![event(Some("key"), body), batch("a", 70..200, body), document("d", body)];
    let head = one.append(None, tail("dropped")).await.unwrap();
    assert_eq!(one.drop_tail(head, 1).await, Err(LedgerError::Fenced));
    assert_eq!(one.drop_tail(kept, 2).await, Err(LedgerError::Fenced));
    assert_eq!(one.drop_tail(head, 2).await, Ok(kept));
    assert_eq!(two.published("a").await, Ok(vec![u64::MAX, 63]));

    // Its keys and variants are free again, and those before it are not.
    let again = one.append(None, vec![batch("a", [69], "again")]).await;
    assert_eq!(again, Err(LedgerError::AlreadyPublished));
    assert_eq!(one.append(None, tail("other")).await.unwrap().sequence, 5);
    assert_eq!(two.document("d").await, Ok(Some("other".into())));
    assert_eq!(two.progress("a", ALL).await.unwrap().published, 200);
    assert_eq!(scrub(&*one).await, Ok(false));
}

pub(crate) async fn setting_aside_starts_afresh([one, two]: Handles) {
    let lease = two.lease("a", "two", LONG).await.unwrap().unwrap();
    let head = two.append(None, entries_of_every_kind()).await.unwrap();
    one.confirm(7).await.unwrap();
    let log = whole_log(&*one).await;
    one.set_aside(&[]).await.unwrap();
    starts_empty([one.clone(), two.clone()]).await;
    assert_eq!(one.import(LedgerPosition::default(), log, 0).await, Ok(head));
    assert_eq!(two.append(Some(&lease), vec![]).await, Err(LedgerError::Fenced));
    assert_eq!(two.head().await, Ok(head));
}

pub(crate) async fn batches_are_found_by_their_variants([ledger, _]: Handles) {
    let entries = vec![
        batch("a", (512..1024).filter(|&it| it != 600), "second block"),
        batch("b", 0..512, "other scan"),
        batch("a", (0..512).filter(|&it| it != 7), "first block"),
        batch("a", [7, 600, 5000], "deferred"),
    ];
    ledger.append(None, entries).await.unwrap();
    let find = async |variants: &[u32], after, upto| {
        let filter = RecordFilter::BatchesWith("a".into(), variants.into());
        let page = ledger.records(filter, after, upto, usize::MAX).await.unwrap();
        Vec::from_iter(page.iter().map(|record| record.position.sequence))
    };
    assert_eq!(find(&[63, 1023], 0, ALL).await, [1, 3]);
    assert_eq!(find(&[600], 0, ALL).await, [4]);
    assert_eq!(find(&[6, 7, 601], 1, 3).await, [3]);
    assert!(find(&[2000, 5001], 0, ALL).await.is_empty() && find(&[], 0, ALL).await.is_empty());
}
