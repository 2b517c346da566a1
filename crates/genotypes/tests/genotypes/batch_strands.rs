//! Tests the comparison of the strands of a site's files of people.

use std::fmt::Write;

use cofit_genotypes::{AlleleKind, Exclusions, Import, Shard, Store, VariantList};

use crate::alleles::outcome;
use crate::support::*;

const CHECK: &str = "strands of batches";

/// A file's number of people, its drift in log odds, and whether it has flipped A/T SNP `v`, or `None`
/// if it lacks that SNP.
#[derive(Clone, Copy)]
struct Batch(usize, f64, fn(usize) -> Option<bool>);

const SOUND: Batch = Batch(60, 0.1, |_| Some(false));
const WITHOUT: Batch = Batch(70, 0.1, |_| None);
const FLIPPED: Batch = Batch(30, 0.1, |_| Some(true));

/// The number of variants, the length of the runs that share a frequency, and the spread of the log
/// odds at the other variants and at the A/T SNPs.
#[derive(Clone, Copy)]
struct Genome(usize, usize, [f64; 2]);

const PLAIN: Genome = Genome(1000, 1, [1.8, 1.8]);

/// Writes a file for each batch. A fifth of the variants, at random, are A/T SNPs.
fn write(folder: &Folder, batches: &[Batch], genome: Genome, seed: u64) -> Vec<String> {
    let Genome(variants, linked, spreads) = genome;
    let noise = |random: &mut Random| (1000.0 / (random.below(999) + 1) as f64 - 1.0).ln() / 1.8;
    let write_one = |(index, &Batch(people, drift, is_flipped)): (usize, &Batch)| {
        let (mut shared, mut own) = (Random(seed), Random(1000 * (index as u64 + 1) + seed));
        let mut vcf = vcf_header((0..people).map(|person| format!("b{index}p{person}")));
        let mut run = (0.0, 0.0);
        for variant in 0..variants {
            if variant % linked == 0 {
                run = (noise(&mut shared), noise(&mut own));
            }
            let is_palindromic = shared.chance(200);
            let odds = (spreads[usize::from(is_palindromic)] * run.0 + drift * run.1).exp();
            let (alt, flipped) =
                if is_palindromic { ('T', is_flipped(variant)) } else { ('G', Some(false)) };
            let Some(flipped) = flipped else { continue };
            write!(vcf, "1\t{}\t.\tA\t{alt}\t.\t.\t.\tGT", variant + 1).unwrap();
            for _ in 0..people {
                let mut allele =
                    || u8::from(own.chance((1e3 * odds / (1.0 + odds)) as usize) ^ flipped);
                write!(vcf, "\t{}/{}", allele(), allele()).unwrap();
            }
            vcf.push('\n');
        }
        folder.write(&format!("{index}.vcf"), vcf);
        format!("{index}.vcf")
    };
    batches.iter().enumerate().map(write_one).collect()
}

/// Imports the files, checks that only a warning costs variants, and returns whether there is one.
fn warns(folder: &Folder, names: &[String]) -> bool {
    let files = Vec::from_iter(names.iter().map(|name| folder.path(name)));
    let list = VariantList::of_files(&files).unwrap();
    let (rows, checks) = outcome(folder, &Vec::from_iter(names.iter().map(String::as_str)), &list);
    let has_warned = checks.contains(CHECK);
    for (row, variant) in rows.iter().zip(list.iter()) {
        let is_lost = has_warned && variant.kind() == AlleleKind::PalindromicSnp;
        assert_eq!(row.iter().all(Option::is_none), is_lost, "{variant}");
    }
    has_warned
}

#[test]
fn sound_batches_keep_their_palindromic_snps() {
    let folder = Folder::new();
    // In the last genome the A/T SNPs are all common, and most other variants are rare.
    let genomes = [
        (PLAIN, 2.0),
        (Genome(60, 1, PLAIN.2), 2.0),
        (Genome(1000, 50, PLAIN.2), 2.0),
        (Genome(3000, 1, [6.0, 0.7]), 1.2),
    ];
    for (genome, drift) in genomes {
        let [distant, small, single] = [40, 5, 1].map(|people| Batch(people, drift, SOUND.2));
        let sites: [&[Batch]; 3] =
            [&[SOUND, distant], &[distant, single, small], &[WITHOUT, SOUND, distant]];
        for (seed, batches) in (0..3).flat_map(|seed| sites.map(|batches| (seed, batches))) {
            assert!(!warns(&folder, &write(&folder, batches, genome, seed)), "seed {seed}");
        }
    }
}

#[test]
fn a_flipped_batch_costs_the_site_its_palindromic_snps() {
    let folder = Folder::new();
    let half = Batch(30, 0.1, |v| Some(v % 2 == 0));
    let stretch = Batch(30, 0.1, |v| Some(v / 150 == 3));
    let sites: [&[Batch]; 8] = [
        &[SOUND, FLIPPED],
        &[SOUND, half],
        &[stretch, SOUND],
        &[SOUND, Batch(1, 0.1, FLIPPED.2)],
        &[SOUND, Batch(40, 1.0, FLIPPED.2)],
        &[Batch(200, 0.1, FLIPPED.2), SOUND],
        &[WITHOUT, WITHOUT, WITHOUT, SOUND, FLIPPED],
        &[SOUND, SOUND, SOUND, SOUND, FLIPPED],
    ];
    for (seed, batches) in (0..).zip(sites) {
        assert!(warns(&folder, &write(&folder, batches, PLAIN, seed)), "case {seed}");
    }
}

#[test]
fn every_shard_finds_a_flipped_batch_unless_its_snps_are_excluded() {
    let folder = Folder::new();
    let names = write(&folder, &[SOUND, Batch(30, 0.1, |v| Some(v < 128))], PLAIN, 0);
    let files = Vec::from_iter(names.iter().map(|name| folder.path(name)));
    let (list, store) = (folder.list(&names[0]), folder.path("store"));
    for (index, is_excluded) in [(0, false), (1, false), (1, true)] {
        let exclusions = &Exclusions::read(None, is_excluded).unwrap();
        let shard = Shard { index, count: 2 };
        Import { shard, exclusions, ..import(&files, &list, &store) }.run().unwrap();
        assert_eq!(Store::open(&store).unwrap().inventory().warnings.is_empty(), is_excluded);
    }
}
