//! Tests that no file, batch of people or class of variants is lost unnoticed, and that sparse or
//! unequal batches raise no alarm.

use std::ops::Range;
use std::path::PathBuf;

use cofit_genotypes::{Exclusions, Import, ImportError, Store, VariantList};

use crate::support::*;

/// The SNPs with these numbers, as `CHROM POS REF ALT`. Those from 5000 are past X's first PAR.
fn snps(chromosome: &str, numbers: impl IntoIterator<Item = u32>) -> Vec<String> {
    numbers.into_iter().map(|k| format!("{chromosome} {} A G", 1000 * (k + 1))).collect()
}

/// The same SNPs on another build. The first lands on a listed one with its alleles.
fn moved(numbers: Range<u32>) -> Vec<String> {
    let first = snps("1", [numbers.start + 7]);
    first.into_iter().chain(numbers.map(|k| format!("1 {} A G", 1000 * k + 9137))).collect()
}

/// Indels at the start of chromosome 1, each `shift` bases from the usual place.
fn indels(numbers: Range<u32>, shift: u32, alleles: &str) -> Vec<String> {
    numbers.map(|k| format!("1 {} {alleles}", 1000 * k + 500 + shift)).collect()
}

struct Site {
    folder: Folder,
    list: VariantList,
}

impl Site {
    fn new(listed: &[String]) -> Self {
        let folder = Folder::new();
        let site = Self { list: list_of(&[]), folder };
        site.file("list.vcf", "a", listed);
        Self { list: site.folder.list("list.vcf"), ..site }
    }

    /// Writes a file in which each of `people` is homozygous. It is compressed if its name says so.
    fn file(&self, name: &str, people: &str, variants: &[String]) -> PathBuf {
        let calls = " 1/1".repeat(people.split(' ').count());
        let records: Vec<_> = variants.iter().map(|v| format!("{v} GT{calls}")).collect();
        self.records(name, people, &records)
    }

    fn records(&self, name: &str, people: &str, records: &[String]) -> PathBuf {
        let plain = name.trim_end_matches(".gz");
        self.folder.write(plain, small_vcf(people, &Vec::from_iter(records.iter().map(|r| &**r))));
        if plain != name {
            self.folder.run(&format!("bgzip -f {plain}"));
        }
        self.folder.path(name)
    }

    /// Returns the checks that warn.
    fn import(&self, files: &[PathBuf]) -> Result<Vec<String>, ImportError> {
        self.import_without(files, Exclusions::NONE)
    }

    fn import_without(
        &self,
        files: &[PathBuf],
        exclusions: &Exclusions,
    ) -> Result<Vec<String>, ImportError> {
        let declarations = &vec![self.folder.declared("sex = 'ploidy'"); files.len()];
        Import {
            exclusions,
            declarations,
            ..import(files, &self.list, &self.folder.path("store"))
        }
        .run()?;
        Ok(self.store().inventory().warnings.iter().map(|w| w.check.clone()).collect())
    }

    fn store(&self) -> Store {
        Store::open(&self.folder.path("store")).unwrap()
    }

    /// Returns the number of variants at which each person has a dosage.
    fn called(&self) -> Vec<usize> {
        let rows = rows_of_store(&self.store());
        (0..rows[0].len()).map(|k| rows.iter().filter(|row| row[k].is_some()).count()).collect()
    }
}

const NONE: [&str; 0] = [];

#[test]
fn a_batch_on_another_build_stops_the_import() {
    let site = Site::new(&snps("1", 0..300));
    let sound = site.file("one.vcf", "a b c", &snps("1", 0..300));
    let files = [sound, site.file("two.vcf", "d", &moved(0..300))];
    assert_says(site.import(&files).unwrap_err(), &["two.vcf", "another genome build", "Lift"]);
    assert_eq!(site.import(&files[..1]).unwrap(), NONE);
}

#[test]
fn chance_matches_from_another_build_are_not_used() {
    let site = Site::new(&[snps("1", 0..300), snps("2", 0..300)].concat());
    let files = [site.file("in.vcf", "a", &[moved(0..300), snps("2", 0..300)].concat())];
    assert_eq!(site.import(&files).unwrap(), ["genome build"]);
    assert_eq!(site.called(), [300]);

    // A second array of the same people, whose alleles mostly differ where its positions agree.
    let clashing = snps("1", 20..60).into_iter().map(|snp| snp.replace("A G", "C G"));
    let second = [moved(0..300), snps("1", [3, 11]), clashing.collect()].concat();
    let sound = [snps("1", (0..300).filter(|k| k % 4 != 3)), snps("2", 0..300)].concat();
    let files = [site.file("one.vcf", "a", &sound), site.file("two.vcf", "a", &second)];
    assert_eq!(site.import(&files).unwrap(), ["file's build"]);
    assert_eq!(site.called(), [525]);

    // A file of rare variants has third alleles at listed positions, and few listed variants.
    let third = snps("1", 20..300).into_iter().map(|snp| snp.replace("A G", "A C"));
    let rare = site.file("two.vcf", "a", &[snps("1", [3, 11]), third.collect()].concat());
    assert_eq!(site.import(&[files[0].clone(), rare]).unwrap(), NONE);
    assert_eq!(site.called(), [527]);
}

#[test]
fn batches_from_different_arrays_raise_no_alarm() {
    let site = Site::new(&[snps("1", 0..3000), snps("X", 0..400), snps("X", 5000..5400)].concat());
    let mut random = Random(1);
    let mut array = |per_mille| {
        let mut chosen = |all: Range<u32>| Vec::from_iter(all.filter(|_| random.chance(per_mille)));
        // Each also has many variants that are not listed, and none has the pseudoautosomal region.
        let unlisted = (0..2000).map(|k| format!("1 {} C T", 1500 * k + 1));
        [snps("1", chosen(0..3000)), unlisted.collect(), snps("X", chosen(5000..5400))].concat()
    };
    let dense = [snps("1", 0..3000), snps("X", 0..400), snps("X", 5000..5400)].concat();
    let mut files = vec![site.file("dense.vcf", "a", &dense)];
    for per_mille in [700, 200, 50, 15] {
        let name = format!("p{per_mille}");
        files.push(site.file(&format!("{name}.vcf"), &name, &array(per_mille)));
    }
    assert_eq!(site.import(&files).unwrap(), NONE);
    assert!(site.called().iter().all(|&count| count > 30));
}

#[test]
fn a_batch_that_shares_little_of_one_chromosome_is_not_on_another_build() {
    let (first, second, on_x) = (snps("1", 0..100), snps("2", 0..200), snps("X", 5000..5200));
    let site = Site::new(&[first.clone(), second.clone(), on_x.clone()].concat());
    let whole = site.file("one.vcf", "a b", &[first.clone(), second, on_x.clone()].concat());
    let unlisted = Vec::from_iter((0..297).map(|k| format!("2 {} C T", 670 * k + 137)));
    let with = |shared: &[u32], x: &[String]| {
        let own = [&first[..], &snps("2", shared.iter().copied()), &unlisted, x].concat();
        (site.import(&[whole.clone(), site.file("two.vcf", "c", &own)]).unwrap(), site.called()[2])
    };
    assert_eq!(with(&[0, 70, 140], &on_x), (vec![], 303));
    // One match could be chance.
    let (checks, called) = with(&[70], &on_x);
    assert!(checks.contains(&"file's build".into()) && called == 300, "{checks:?} {called}");
    let (checks, called) = with(&[0, 70, 140], &snps("X", 100..130));
    assert!(
        !checks.concat().contains("build") && !checks.is_empty() && called == 103,
        "{checks:?}"
    );
}

#[test]
fn a_batch_that_lacks_part_of_a_chromosome_is_reported() {
    let (par, rest) = (snps("X", 0..3), snps("X", 5000..5200));
    let site = Site::new(&[snps("1", 0..300), par.clone(), rest.clone()].concat());
    let mut files = vec![
        site.file("both.vcf", "female male", &[snps("1", 0..300), par].concat()),
        site.file("females.vcf", "female", &rest),
    ];
    assert_eq!(site.import(&files).unwrap(), ["batch gap"]);
    files.push(site.file("males.vcf.gz", "male", &rest[..150]));
    assert_eq!(site.import(&files).unwrap(), ["batch gap"]);
    files[2] = site.file("males.vcf", "male", &rest[..150]);
    assert_says(site.import(&files).unwrap_err(), &["males.vcf", "cut short"]);
    files[2] = site.file("males.vcf", "male", &rest);
    assert_eq!(site.import(&files).unwrap(), NONE);
}

#[test]
fn a_file_that_is_cut_between_records_is_not_taken_for_whole() {
    let (site, start) = (Site::new(&snps("1", 0..500)), snps("1", 0..400));
    let plain = [site.file("in.vcf", "a", &start)];
    assert_says(site.import(&plain).unwrap_err(), &["cut short", "1:401000-500000", "bgzip"]);
    site.folder.run("bcftools view -Ob in.vcf | gzip -d > in.bcf");
    assert_says(site.import(&[site.folder.path("in.bcf")]).unwrap_err(), &["cut short"]);

    let names = (401..=500).map(|k| format!("1:{k}000:A:G\n")).collect::<String>();
    let exclusions = Exclusions::read(Some(&site.folder.write("exclude", names)), false).unwrap();
    assert_eq!(site.import_without(&plain, &exclusions).unwrap(), NONE);
    assert_eq!(site.import(&[site.file("in.vcf.gz", "a", &start)]).unwrap(), ["gap"]);
    let holed = site.file("in.vcf", "a", &snps("1", (0..100).chain(200..500)));
    assert_eq!(site.import(&[holed]).unwrap(), ["gap"]);
}

#[test]
fn a_short_gap_is_reported_wherever_it_is_and_however_the_file_is_compressed() {
    let site = Site::new(&snps("1", 0..2000));
    for name in ["in.vcf", "in.vcf.gz"] {
        for gap in [0..40, 900..940, 1960..2000] {
            let file = site.file(name, "a", &snps("1", (0..2000).filter(|k| !gap.contains(k))));
            assert_eq!(site.import(&[file]).unwrap(), ["gap"], "{name} {gap:?}");
            assert_eq!(site.called(), [1960]);
        }
    }
    let batches = [("a", 2000), ("b", 1960)];
    let files = batches.map(|(id, end)| site.file(&format!("{id}.vcf.gz"), id, &snps("1", 0..end)));
    assert_eq!(site.import(&files).unwrap(), ["batch gap"]);
}

#[test]
fn indels_that_are_not_left_aligned_are_not_lost_unnoticed() {
    // The genome has TCACACA at each of these places.
    let site = Site::new(&[indels(0..60, 0, "TCA T"), snps("1", 0..300)].concat());
    let with_shifted = |count| {
        let own = [indels(0..count, 3, "CAC C"), indels(count..60, 0, "TCA T"), snps("1", 0..300)];
        [site.file("in.vcf", "a", &own.concat())]
    };
    assert_eq!(site.import(&with_shifted(0)).unwrap(), NONE);
    assert_eq!(site.import(&with_shifted(4)).unwrap(), ["shifted indels"]);
    assert_says(site.import(&with_shifted(30)).unwrap_err(), &["left-aligned", "bcftools norm"]);

    let genome = format!("{}TCACACA{}A", "G".repeat(499), "G".repeat(493)).repeat(300);
    site.folder.write("genome.fa", format!(">1\n{genome}\n"));
    site.folder.run("bcftools norm -f genome.fa in.vcf -o normal.vcf");
    assert_eq!(site.import(&[site.folder.path("normal.vcf")]).unwrap(), NONE);
    assert_eq!(site.called(), [360]);
    // An array or a panel without indels is sound.
    assert_eq!(site.import(&[site.file("in.vcf", "a", &snps("1", 0..300))]).unwrap(), NONE);
}

#[test]
fn a_batchs_odd_records_are_counted_and_cost_nobody_else_a_dosage() {
    let all = snps("1", 0..30);
    let site = Site::new(&all);
    let first = site.file("one.vcf", "a", &all);
    let with = |cells| {
        let records: Vec<_> = all.iter().map(|variant| format!("{variant} {cells}")).collect();
        site.import(&[first.clone(), site.records("two.vcf", "b c", &records)]).unwrap()
    };
    assert_eq!(with("GT 0/1/1 1/1"), ["polyploid records", "missing stretch"]);
    assert_eq!(site.called(), [30, 0, 30]);
    assert_eq!(with("DP 7 7"), ["empty records"]);
    assert_eq!(site.called(), [30, 0, 0]);
}

#[test]
fn a_polyploid_sample_in_a_bgen_costs_nobody_else_a_dosage() {
    let site = Site::new(&snps("1", 0..1));
    let word = |number: usize| (number as u32).to_le_bytes().to_vec();
    // A triploid sample has three probabilities, and the two diploid ones have two.
    let probabilities = [0, 255, 0, 0, 0, 255, 0];
    let block = [&word(3)[..], &[2, 0, 2, 3, 2, 3, 2, 0, 8], &probabilities].concat();
    let header = [word(20), word(20), word(1), word(3), b"bgen".to_vec(), word(2 << 2)];
    let names = b"\0\0\0\0\x01\x001".to_vec();
    let alleles = [vec![2, 0], word(1), b"A".to_vec(), word(1), b"G".to_vec()].concat();
    let record = [names, word(1000), alleles, word(block.len()), block];
    site.folder.write("in.sample", "ID_1 ID_2\n0 0\na a\nb b\nc c\n");
    let file = site.folder.write("in.bgen", [header.concat(), record.concat()].concat());
    assert_eq!(site.import(&[file]).unwrap(), ["polyploid records"]);
    assert_eq!(rows_of_store(&site.store()), rows(&["1 . 0"]));
}

#[test]
fn a_second_record_in_one_file_fills_the_missing_calls_of_the_first() {
    let site = Site::new(&snps("1", 0..1));
    let records = ["1 1000 A G GT 0/1 ./. 0/0", "1 1000 A G GT ./. 1/1 0/0"].map(String::from);
    assert_eq!(site.import(&[site.records("in.vcf", "a b c", &records)]).unwrap(), NONE);
    assert_eq!(rows_of_store(&site.store()), rows(&["1 2 0"]));
}

#[test]
fn a_file_that_an_earlier_release_imputed_gets_a_warning() {
    let site = Site::new(&[snps("1", 0..1), snps("X", 5000..5001)].concat());
    let with = |line: &str| {
        let header = format!("VCFv4.2\n##cofit_model={}\n{line}", "0".repeat(64));
        let vcf = small_vcf("a", &["1 1000 A G DS 2", "X 5001000 A G GT:DS 1|1:2"]);
        let checks = site.import(&[site.folder.write("in.vcf", vcf.replace("VCFv4.2\n", &header))]);
        (checks.unwrap(), site.called())
    };
    assert_eq!(with("##cofit_array_checks=3\n"), (vec![], vec![2]));
    assert_eq!(with(""), (vec!["earlier imputation".into()], vec![2]));
    // That release imputed X although it knew that the males were halved.
    assert_eq!(with("##cofit_warning=array ploidy | X | halved | 9 people\n").1, [1]);
    // That says nothing of the site's other files.
    let other = site.file("other.vcf", "b", &[snps("1", 0..1), snps("X", 5000..5001)].concat());
    site.import(&[site.folder.path("in.vcf"), other]).unwrap();
    assert_eq!(site.called(), [1, 2]);
}

#[test]
fn an_array_hides_no_gap_of_the_imputed_file_beside_it() {
    let site = Site::new(&snps("1", 0..1500));
    let array = site.file("array.vcf.gz", "a", &snps("1", (0..1500).step_by(15)));
    let parts = [0..500, 500..800, 800..1500]
        .map(|part| site.file(&format!("{}.vcf.gz", part.start), "a", &snps("1", part)));
    assert_eq!(site.import(&[&parts[..], std::slice::from_ref(&array)].concat()).unwrap(), NONE);
    assert_eq!(site.import(&[parts[0].clone(), parts[2].clone(), array]).unwrap(), ["gap"]);
}

#[test]
fn a_merge_hides_no_stretch_that_a_batch_lacks() {
    let all = snps("1", 0..3000);
    let site = Site::new(&all);
    let with = |is_missing: fn(usize) -> bool| {
        let record =
            |(k, snp)| format!("{snp} GT 0/1 {}", if is_missing(k) { "./." } else { "1/1" });
        let records = Vec::from_iter(all.iter().enumerate().map(record));
        site.import(&[site.records("in.vcf", "a b", &records)]).unwrap()
    };
    assert_eq!(with(|k| (900..1000).contains(&k)), ["missing stretch"]);
    assert_eq!(with(|_| true), ["missing stretch"]);
    assert_eq!(with(|k| k % 15 > 0), NONE);
}
