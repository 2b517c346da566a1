//! A panel's model from a custodian who signs anything, and a genetic map.

use std::fmt::Write;
use std::path::Path;
use std::sync::LazyLock;

use cofit_imputation::audit::audit;
use cofit_imputation::cli::{BuildArgs, PanelCommand};
use cofit_imputation::model::{Block, ChunkEntry, Manifest, Model, ModelWriter, Release};
use cofit_imputation::site::{ArrayGenotypes, impute_into_vcf};
use cofit_masking::Identity;

use crate::consortium::{Files, files_under, folder_of};
use crate::edits::{apply, edited};
use crate::files::file_of;
use crate::fixture::{random, scratch};

const PANEL_PEOPLE: usize = 24;
const POSITIONS: usize = 24;
const MAP: &[u8] = b"pos chr cM\n1 1 0\n90000 1 2.5\n240000 1 3\n";

static SOUND: LazyLock<(Vec<u8>, Vec<Block>)> = LazyLock::new(|| {
    let folder = scratch();
    let path = folder.path().join("model");
    build(MAP, &path).expect("the panel is sound");
    let blocks = Model::open(&path).and_then(|model| model.blocks(0)).expect("the model is sound");
    (std::fs::read(path).expect("it was just written"), blocks)
});

/// Haplotypes that are mosaics of four founders, at every `step`th position.
fn haplotypes(people: usize, step: usize) -> Vec<u8> {
    let mut text =
        "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT".to_owned();
    (0..people).for_each(|person| write!(text, "\tp{person}").expect("memory"));
    for at in (0..POSITIONS).step_by(step) {
        write!(text, "\n1\t{}\t.\tA\tG\t.\t.\t.\tGT", 10_000 * (at + 1)).expect("memory");
        let allele = |copy: usize| {
            random("allele", "", at) >> (random("founder", "", 3 * copy + at / 9) % 4) & 1
        };
        (0..people).for_each(|p| {
            write!(text, "\t{}|{}", allele(2 * p), allele(2 * p + 1)).expect("memory")
        });
    }
    (text + "\n").into_bytes()
}

fn build(map: &[u8], out: &Path) -> Option<()> {
    let (panel, map) = (file_of(&haplotypes(PANEL_PEOPLE, 1), ".vcf"), file_of(map, ".map"));
    let build = BuildArgs {
        panel: panel.path().into(),
        map: map.path().into(),
        out: out.into(),
        min_pool: 2,
        release_log: Some(out.with_extension("custody")),
        key: None,
        allow_second_release: false,
        threads: Some(1),
    };
    PanelCommand::Build(build).run().ok().map(drop)
}

fn sign(blocks: &[Block], out: &Path) -> Option<()> {
    if blocks.is_empty() || blocks.iter().any(|block| block.variants.is_empty()) {
        return None;
    }
    let (entry, bytes) = ChunkEntry::pack("1", blocks);
    let manifest = Manifest { people: PANEL_PEOPLE as u32, min_pool: 2, chunks: vec![entry] };
    let mut writer = ModelWriter::create(out).ok()?;
    writer.append(&bytes).ok()?;
    writer.finish(&Release::sign(manifest, &Identity::from_seed([1; 32]))).ok()
}

pub fn model(input: &[u8]) {
    let Some((&what, edits)) = input.split_first() else { return };
    let folder = scratch();
    let (path, (file, blocks)) = (folder.path().join("model"), &*SOUND);
    let written = match what % 8 {
        0 => std::fs::write(&path, apply(file.clone(), edits)).ok(),
        1 => build(&apply(MAP.into(), edits), &path),
        _ => edited(blocks, edits).and_then(|blocks| sign(&blocks, &path)),
    };
    let Some(model) = written.and_then(|()| Model::open(&path).ok()) else { return };
    let _ = (audit(&path, None), model.variant_list());
    let target = file_of(&haplotypes(2, 3), ".vcf");
    if let Ok(array) = ArrayGenotypes::read(target.path(), &model, folder.path()) {
        let _ = impute_into_vcf(&model, &array, &folder.path().join("imputed.vcf.gz"));
    }
}

/// The custodian's record of an earlier release, which each new build is compared with.
pub fn custody(edits: &[u8]) {
    static RELEASED: LazyLock<Files> = LazyLock::new(|| {
        let folder = scratch();
        build(MAP, &folder.path().join("model")).expect("the panel is sound");
        files_under(folder.path())
    });
    let mut files = RELEASED.clone();
    let is_record = |path: &Path| path.extension().is_some_and(|extension| extension == "release");
    let (_, record) = files.iter_mut().find(|(path, _)| is_record(path)).expect("it was recorded");
    *record = apply(record.clone(), edits);
    let other_map = b"pos chr cM\n1 1 0\n240000 1 1\n";
    build(other_map, &folder_of(&files).path().join("model"));
}
