//! Records every byte that leaves the sites in a troubled run, and searches it for what must stay.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use cofit_analyst::Analyst;
use cofit_masking::Masked;
use cofit_protocol::analyst::ScanState;
use cofit_protocol::site::{FromSite, Reply};
use cofit_protocol::{ScanId, ScanRequest};
use cofit_study::defence::{Defence, Overheard, take_overheard};
use tokio::time::sleep;

use crate::liar::limbs;
use crate::run;
use crate::world::{PEOPLE, SITES, World, identity, measurements, sample_id};

const VARIANTS: u32 = 1100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Leak {
    SampleId,
    Measurement,
    PlainWord,
}

struct Recording {
    streams: Vec<Vec<u8>>,
    plain: Vec<Overheard>,
}

/// A cut link, an empty disk, a site lost for good, and the errors most likely to quote a file.
async fn troubled_run(file_name: &str) -> Recording {
    let mut world = World::guarded(VARIANTS);
    world.file_name = file_name.into();
    let _coordinator = world.honest_coordinator();
    world.start_sites();
    let analyst = &mut world.analyst("analyst");
    let freeze = analyst.freeze(&world.list).await.unwrap().digest;

    let id = start(&world, analyst, world.request(freeze, "disease")).await;
    world.network.cut(identity("b").public(), 5_000);
    sleep(Duration::from_millis(40)).await;
    world.restart("c");
    assert_eq!(ending(analyst, &id).await, ScanState::Complete);

    let id = start(&world, analyst, world.request(freeze, "height")).await;
    world.stop("f");
    assert_eq!(ending(analyst, &id).await, ScanState::Incomplete);
    // Only `RARE` and `LOPSIDED` wait for the lost group.
    assert_eq!(analyst.status(&id).await.unwrap().refused, 2);
    world.restart("f");

    let (person, [age, ..]) = (sample_id("d", 7), measurements("d", 7));
    let id = start(&world, analyst, world.request(freeze, "disease")).await;
    world.write_phenotypes("d", |text| format!("{text}{person}\t{age}\t1\t1\t1\n"));
    world.restart("d");
    assert_ne!(ending(analyst, &id).await, ScanState::Complete);
    for bad_line in [format!("{person}\t{age}\n"), format!("x\t{age} years, {person}\t1\t1\t1\n")] {
        world.write_phenotypes("d", |text| text + &bad_line);
        let id = analyst.submit(world.request(freeze, "disease")).await.unwrap();
        assert_eq!(ending(analyst, &id).await, ScanState::Failed);
    }
    for phenotype in ["IID", "age", "weigt"] {
        world.write_phenotypes("d", |text| text);
        let id = analyst.submit(world.request(freeze, phenotype)).await.unwrap();
        assert_ne!(ending(analyst, &id).await, ScanState::Complete, "{phenotype}");
    }

    for column in ["IID", "height"] {
        let mut request = world.request(freeze, "disease");
        request.analysis.categorical = vec![column.into()];
        let id = analyst.submit(request).await.unwrap();
        assert_eq!(ending(analyst, &id).await, ScanState::Failed, "{column}");
    }
    Recording { streams: streams(&world), plain: take_overheard() }
}

/// Submits a scan, and returns once the first round of a batch has left a site.
async fn start(world: &World, analyst: &mut Analyst, request: ScanRequest) -> ScanId {
    let batch_rounds = || uploads(&streams(world)).filter(|upload| upload.words() > 400).count();
    let before = batch_rounds();
    let id = analyst.submit(request).await.unwrap();
    while batch_rounds() == before {
        let status = analyst.status(&id).await.unwrap();
        assert!(!status.state.has_ended(), "too late for a fault: {status:?}");
    }
    id
}

/// One for each link that a site has opened.
fn streams(world: &World) -> Vec<Vec<u8>> {
    let connections = world.network.connections().into_iter();
    connections
        .filter(|c| world.charter.site_with_key(&c.from).is_some())
        .map(|c| c.bytes)
        .collect()
}

fn uploads(streams: &[Vec<u8>]) -> impl Iterator<Item = Masked> {
    let mut uploads = Vec::new();
    for mut stream in streams.iter().map(Vec::as_slice) {
        while let Some((&prefix, rest)) = stream.split_first_chunk() {
            let length = if prefix == [0xff; 4] { 0 } else { u32::from_le_bytes(prefix) };
            let Some((frame, rest)) = rest.split_at_checked(length as usize) else { break };
            if let Ok(FromSite::Reply(_, Reply::Upload { masked, .. })) =
                postcard::from_bytes(frame)
            {
                uploads.push(masked);
            }
            stream = rest;
        }
    }
    uploads.into_iter()
}

async fn ending(analyst: &mut Analyst, id: &ScanId) -> ScanState {
    analyst.wait(id, |_| ()).await.unwrap().state
}

impl Recording {
    fn leaks(&self) -> BTreeSet<Leak> {
        // Each needle is known by its last eight bytes, which are its least predictable.
        let mut needles = HashMap::new();
        let mut seek =
            |leak, bytes: &[u8]| bytes.last_chunk::<8>().map(|&tail| needles.insert(tail, leak));
        for (site, person) in SITES.iter().flat_map(|site| (0..PEOPLE).map(move |p| (site, p))) {
            seek(Leak::SampleId, sample_id(site, person).as_bytes());
            for text in measurements(site, person) {
                seek(Leak::Measurement, &text.as_bytes()[..9]);
                seek(Leak::Measurement, &text.parse::<f64>().unwrap().to_le_bytes());
            }
        }
        for word in self.distinctive_words() {
            seek(Leak::PlainWord, &word.to_le_bytes());
            seek(Leak::PlainWord, &postcard::to_stdvec(&word).unwrap());
            seek(Leak::PlainWord, &postcard::to_stdvec(&(word as i64)).unwrap());
        }
        let windows = self.streams.iter().flat_map(|stream| stream.windows(8));
        let mut leaks: BTreeSet<_> =
            windows.filter_map(|window| needles.get(window)).copied().collect();

        // A word such as 0 or 12 could be anywhere by right, but never inside an upload.
        let plain: HashSet<_> = self.plain.iter().flat_map(|vector| &vector.limbs).collect();
        leaks.extend(
            self.uploaded_limbs()
                .iter()
                .any(|limb| plain.contains(limb))
                .then_some(Leak::PlainWord),
        );
        leaks
    }

    /// Contributions and totals that would not turn up by chance. A word that only one site fills is
    /// left out: that is how sites gather the digests and messages that they then sign in public.
    fn distinctive_words(&self) -> Vec<u64> {
        let mut by_place = BTreeMap::<_, Vec<u64>>::new();
        for vector in &self.plain {
            let filled = vector.limbs.iter().enumerate().filter(|(_, limb)| **limb != 0);
            filled.for_each(|(at, &limb)| {
                by_place.entry((vector.header, at)).or_default().push(limb)
            });
        }
        let summed =
            by_place.into_values().filter(|words| words.iter().any(|word| *word != words[0]));
        let varied = |word: &u64| {
            word.to_le_bytes().iter().filter(|byte| !matches!(byte, 0 | 255)).count() >= 6
        };
        summed.flatten().filter(varied).collect()
    }

    fn uploaded_limbs(&self) -> Vec<u64> {
        uploads(&self.streams).flat_map(|upload| limbs(&upload)).collect()
    }
}

#[test]
fn nothing_private_leaves_a_site() {
    let mut recording = run(None, troubled_run("phenotypes.tsv"));
    assert!(recording.streams.len() >= SITES.len() + 4, "the dropouts did not happen");
    assert!(recording.uploaded_limbs().len() > 50_000, "the recording lacks the uploads");
    assert_eq!(recording.leaks(), BTreeSet::new());

    // The search finds a single stray value, at any alignment.
    let age: f64 = measurements("e", 3)[0].parse().unwrap();
    let word = recording.distinctive_words()[1000];
    recording
        .streams
        .push([&[1, 2, 3], &age.to_le_bytes()[..], &[4], &word.to_le_bytes()].concat());
    assert_eq!(recording.leaks(), [Leak::Measurement, Leak::PlainWord].into());
}

/// Errors name the phenotype file, so a name that holds private data is a leak by a real path.
#[test]
fn planted_leaks_are_found() {
    let file_name = format!("{} is {}.tsv", sample_id("a", 1), measurements("a", 1)[0]);
    let recording = run(Some(Defence::PairMasks), troubled_run(&file_name));
    assert_eq!(recording.leaks(), [Leak::SampleId, Leak::Measurement, Leak::PlainWord].into());
}
