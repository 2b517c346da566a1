//! Tests of writing and reading a store, and of detecting damage to it.

use std::path::Path;

use cofit_core::Digest;
use cofit_genotypes::{Dosages, MISSING, Shard, Store, StoreError, StoreWriter};

use crate::support::*;

const VARIANTS: u32 = 131;

fn variant(index: u32) -> Option<Dosages> {
    let codes =
        |every| (1..=40).map(|sample| if sample % every == 0 { sample } else { 0 }).collect();
    match index % 128 {
        0 => Some(Dosages::Dense { codes: codes(2), denominator: 500 + index as u16 }),
        1 => Some(Dosages::Dense { codes: codes(37), denominator: 20 }),
        2 => Some(Dosages::Float((0..40).map(|sample| f64::from(sample) / 21.0).collect())),
        3 => Some(Dosages::Dense { codes: vec![MISSING; 40], denominator: 1 }),
        _ => None,
    }
}

fn writer(dir: &Path, source: u8) -> StoreWriter {
    let samples = (0..40).map(|sample| sample.to_string()).collect();
    StoreWriter::resume(
        dir,
        Digest::default(),
        VARIANTS,
        samples,
        Shard::WHOLE,
        Digest([source; 32]),
    )
    .unwrap()
}

fn put(writer: &StoreWriter, chunk: u32) {
    writer.put_chunk(chunk, (128 * chunk..VARIANTS.min(128 * chunk + 128)).map(variant)).unwrap();
}

fn written() -> Folder {
    let folder = Folder::new();
    let writer = writer(&folder.path(""), 0);
    put(&writer, 1);
    put(&writer, 0);
    writer.finish().unwrap();
    folder
}

fn expected_rows() -> Vec<Row> {
    (0..VARIANTS)
        .map(|index| variant(index).map_or(vec![None; 40], |dosages| row_of(&dosages)))
        .collect()
}

#[test]
fn each_variant_comes_back_in_the_form_that_suits_it() {
    let folder = written();
    let store = Store::open(&folder.path("")).unwrap();
    assert_same(&rows_of_store(&store), &expected_rows(), "store");
    let (chunk, mut dosages) = (store.read(0, &[3, 1, 0]).unwrap(), Dosages::default());
    chunk.decode(1, &mut dosages).unwrap();
    assert_eq!(
        dosages,
        Dosages::Sparse {
            sample_count: 40,
            base: 0,
            indices: vec![36],
            codes: vec![37],
            denominator: 20
        }
    );
    assert_eq!(
        [0, 1, 2, 3].map(|variant| chunk.quantised_decoder(variant).is_some()),
        [true, false, false, false]
    );
    assert!(matches!(chunk.decode(2, &mut dosages), Err(StoreError::NotRead { .. })));
    assert!(matches!(store.read(0, &[128]), Err(StoreError::NotRead { .. })));
    assert!(store.summary(0).unwrap()[3].present);
}

#[test]
fn every_damaged_byte_and_every_cut_is_detected() {
    let folder = written();
    let check =
        || Store::open(&folder.path("")).and_then(|store| store.check(0).and(store.check(1)));
    for name in ["index", "chunks.0"] {
        let whole = folder.read(name);
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1 << (at % 8);
            for damaged in [&flipped, &whole[..at]] {
                // Removed first: a file that is overwritten gets flushed, which is slow.
                std::fs::remove_file(folder.path(name)).unwrap();
                folder.write(name, damaged);
                assert!(check().is_err_and(|error| error.is_corrupt()), "{name}, byte {at}");
            }
        }
        folder.write(name, whole);
        check().unwrap();
    }
}

#[test]
fn another_stores_data_cannot_pass_as_this_ones() {
    let (folder, other) = (written(), Folder::new());
    let writer = writer(&other.path(""), 0);
    writer.put_chunk(1, (0..3).map(variant)).unwrap();
    put(&writer, 0);
    writer.finish().unwrap();
    folder.write("chunks.0", other.read("chunks.0"));
    assert!(Store::open(&folder.path("")).unwrap().check(1).unwrap_err().is_corrupt());
}

#[test]
fn a_writer_resumes_from_its_checkpoint_and_only_from_its_own() {
    let folder = Folder::new();
    let dir = folder.path("");
    for (source, missing) in [(1, vec![0, 1]), (2, vec![0, 1]), (2, vec![0])] {
        let writer = writer(&dir, source);
        assert_eq!(writer.missing_chunks(), missing);
        put(&writer, 1);
        writer.checkpoint().unwrap();
        put(&writer, 0);
        assert!(matches!(Store::open(&dir), Err(StoreError::Unfinished(_))));
    }
    // A power cut loses the end of what came after the checkpoint.
    folder.run("truncate -s -100 chunks.0");
    assert_says(writer(&dir, 2).finish().unwrap_err(), &["chunk 0 was never written"]);
    let writer = writer(&dir, 2);
    put(&writer, 0);
    writer.finish().unwrap();
    assert_same(&rows_of_store(&Store::open(&dir).unwrap()), &expected_rows(), "resumed");
}

#[test]
fn a_chunk_of_the_wrong_shape_is_refused() {
    let folder = Folder::new();
    let writer = writer(&folder.path(""), 0);
    assert_says(writer.put_chunk(1, [None]).unwrap_err(), &["has 3 variants, not 1"]);
    assert_says(writer.put_chunk(2, [None]).unwrap_err(), &["not in this store"]);
    assert_says(
        writer.put_chunk(1, [Some(Dosages::default())]).unwrap_err(),
        &["one dosage per sample"],
    );
}

#[test]
fn a_chunk_travels_in_pieces_which_are_verified() {
    let folder = written();
    let store = Store::open(&folder.path("")).unwrap();
    let [first, last] = store.inventory().chunks[..] else { panic!("there are two chunks") };
    for pinned @ (number, _) in [first, last] {
        let add = |earlier, start| {
            let piece = store.export_piece(number, start..start + 50).unwrap();
            Some(store.adopt_piece(pinned, earlier, &piece).unwrap())
        };
        let copy = [0, 50, 100].map(|it| 128 * number + it).into_iter().fold(None, add).unwrap();
        for variant in copy.variants() {
            let mut dosages = Dosages::default();
            copy.decode(variant, &mut dosages).unwrap();
            assert_eq!(row_of(&dosages), expected_rows()[variant as usize]);
        }
    }
    let piece = store.export_piece(0, 0..2).unwrap();
    assert!(store.adopt_piece(last, None, &piece).is_err());
    let begun = store.adopt_piece(first, None, &piece).unwrap();
    assert!(begun.holds(1) && !begun.holds(2));
    let mut bytes = postcard::to_stdvec(&store.export_piece(0, 2..3).unwrap()).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    assert!(store.adopt_piece(first, Some(begun), &postcard::from_bytes(&bytes).unwrap()).is_err());
}
