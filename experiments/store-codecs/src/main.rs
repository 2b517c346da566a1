//! Times the store, and the encodings that lost to it, on one genotype file and one thread:
//!
//!     cargo run --release -p store-codecs -- DATA/sites/site01/genotypes.pgen
//!
//! The rivals take the first 1,024 variants. `COFIT_SIMD=avx2` or `portable` holds the store back.
//! journal/store-format.md has the results.

mod rivals;

use std::error::Error;
use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::time::Instant;

use cofit_genotypes::{
    Chunk, Dosages, GenotypeFile, Import, Shard, Store, StoreWriter, VariantList,
};

const SAMPLE_VARIANTS: usize = 1024;
const TILE: usize = 1024;

fn main() -> Result<(), Box<dyn Error>> {
    let files = [PathBuf::from(std::env::args_os().nth(1).ok_or("name a genotype file")?)];
    let (list, scratch) = (VariantList::of_files(&files)?, tempfile::tempdir()?);
    let file = GenotypeFile::open(&files[0])?;
    let dosages = file.people().len() as f64 * f64::from(list.len());
    println!(
        "{} people, {} variants; ns per dosage, three runs each",
        file.people().len(),
        list.len()
    );

    let dir = scratch.path().join("store");
    let import =
        Import { threads: 1, ..Import::new(&files, &list, &dir) };
    println!("import {}", time(dosages, || drop(import.run().expect("the file imports"))));
    let stored = std::fs::read_dir(&dir)?.map(|entry| Ok(entry?.metadata()?.len()));
    let (stored, given) = (stored.sum::<std::io::Result<u64>>()?, files[0].metadata()?.len());
    println!(
        "bytes per dosage: file {:.3}, store {:.3}",
        given as f64 / dosages,
        stored as f64 / dosages
    );
    time_reading(&Store::open(&dir)?, dosages);

    let mut sample = Vec::new();
    file.for_each(|_, dosages| {
        if sample.len() < SAMPLE_VARIANTS && matches!(dosages, Dosages::Dense { .. }) {
            sample.push(Some(dosages.clone()));
        }
    })?;
    if !sample.is_empty() {
        compare(&sample, file.people(), &scratch.path().join("sample"))?;
    }
    Ok(())
}

fn time(dosages: f64, mut work: impl FnMut()) -> String {
    let run = |_| {
        let start = Instant::now();
        work();
        format!("{:.3}", start.elapsed().as_secs_f64() * 1e9 / dosages)
    };
    [(); 3].map(run).join(" ")
}

fn for_each_chunk(store: &Store, mut visit: impl FnMut(&Chunk, &[u32])) {
    for &(chunk, _) in &store.inventory().chunks {
        let variants: Vec<u32> = store.inventory().variants_of(chunk).collect();
        visit(&store.read(chunk, &variants).expect("the store is whole"), &variants);
    }
}

fn time_reading(store: &Store, dosages: f64) {
    println!("read and check {}", time(dosages, || for_each_chunk(store, |_, _| ())));
    let mut decoded = Dosages::default();
    let mut whole = |chunk: &Chunk, variants: &[u32]| {
        for &variant in variants {
            chunk.decode(variant, black_box(&mut decoded)).expect("it decodes");
        }
    };
    println!(
        "... and decode whole variants {}",
        time(dosages, || for_each_chunk(store, &mut whole))
    );
    let mut by_tiles = |chunk: &Chunk, variants: &[u32]| {
        let mut walks = Vec::new();
        for &variant in variants {
            chunk
                .walk(variant)
                .map(|walk| walks.push(walk))
                .unwrap_or_else(|| whole(chunk, &[variant]));
        }
        let (mut tile, people) = ([0; TILE], chunk.people() as usize);
        for first in (0..people).step_by(TILE) {
            for walk in &mut walks {
                walk.next_codes(black_box(&mut tile[..TILE.min(people - first)]))
                    .expect("it decodes");
            }
        }
    };
    println!("... or decode by tiles {}", time(dosages, || for_each_chunk(store, &mut by_tiles)));
}

fn compare(
    sample: &[Option<Dosages>],
    people: &[String],
    dir: &Path,
) -> Result<(), Box<dyn Error>> {
    let dosages = (sample.len() * people.len()) as f64;
    let row = |name: &str, bytes: usize, encode: String, decode: String| {
        println!(
            "{name:16} {:.3} bytes   encode {encode}   decode {decode}",
            bytes as f64 / dosages
        );
    };
    let writer = StoreWriter::create(
        dir,
        Default::default(),
        sample.len() as u32,
        people.into(),
        Shard::WHOLE,
    )?;
    let put =
        |(chunk, variants): (u32, &[_])| writer.put_chunk(chunk, variants).expect("it is written");
    let encode = time(dosages, || (0..).zip(sample.chunks(128)).for_each(put));
    writer.finish()?;
    let (store, mut decoded) = (Store::open(dir)?, Dosages::default());
    let variants: Vec<u32> = (0..sample.len() as u32).collect();
    let chunks =
        (0..).zip(variants.chunks(128)).map(|(chunk, variants)| store.read(chunk, variants));
    let chunks = chunks.collect::<Result<Vec<_>, _>>()?;
    let decode = time(dosages, || {
        for &variant in &variants {
            chunks[variant as usize / 128]
                .decode(variant, black_box(&mut decoded))
                .expect("it decodes");
        }
    });
    row("layers (store)", chunks.iter().map(Chunk::size_bytes).sum(), encode, decode);

    let codes_of = |dosages: &Option<Dosages>| match dosages {
        Some(Dosages::Dense { codes, .. }) => codes.clone(),
        _ => unreachable!("the sample is dense"),
    };
    let (sample, mut codes) =
        (sample.iter().map(codes_of).collect::<Vec<_>>(), vec![0; people.len()]);
    for rival in rivals::RIVALS {
        let mut records = Vec::new();
        let encode =
            time(dosages, || records = sample.iter().map(|codes| (rival.encode)(codes)).collect());
        let decode =
            time(dosages, || records.iter().for_each(|r| (rival.decode)(r, black_box(&mut codes))));
        for (record, expected) in records.iter().zip(&sample) {
            (rival.decode)(record, &mut codes);
            assert!(codes == *expected, "{} loses dosages", rival.name);
        }
        row(rival.name, records.iter().map(Vec::len).sum(), encode, decode);
    }
    Ok(())
}
