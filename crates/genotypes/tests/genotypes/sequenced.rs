//! Sequenced files, which lack the variants that none of their people carries.

use std::fmt::Write;
use std::ops::Range;
use std::path::PathBuf;

use cofit_genotypes::{
    Absent, Declarations, GeneFiles, Import, ImportError, Store, Targets, VariantList,
};

use crate::support::{Folder, assert_says, import, list_of, rows_of_store, small_vcf};

/// The number of people in a batch.
const PEOPLE: usize = 100;
/// The number of carriers of a common variant in a batch.
const COMMON: usize = 50;
/// The number of each gene's annotated variants. Gene `g` has them from the position `1000 * (g + 1)`.
const GENE_VARIANTS: u32 = 40;
const GENES: u32 = 4;

/// A site's files, under a list that has a variant at each of the positions 1 to 100.
struct Site {
    folder: Folder,
    list: VariantList,
    files: Vec<PathBuf>,
    declarations: Vec<Declarations>,
}

/// The variants at even positions are common, and the others have one carrier.
fn spectrum(positions: impl IntoIterator<Item = u32>) -> Vec<(u32, usize)> {
    Vec::from_iter(positions.into_iter().map(|at| (at, if at % 2 == 0 { COMMON } else { 1 })))
}

/// Returns a record with one carrier for each of these `variants` of each of these `genes`.
fn in_genes(genes: Range<u32>, variants: Range<u32>) -> Vec<(u32, usize)> {
    Vec::from_iter(
        genes.flat_map(|gene| variants.clone().map(move |it| (1000 * (gene + 1) + it, 1))),
    )
}

fn annotations(records: &[(u32, usize)], class: &str) -> String {
    String::from_iter(
        records.iter().map(|(at, _)| format!("1:{at}:A:C G{} {class}\n", at / 1000 - 1)),
    )
}

impl Site {
    fn new(has_frequencies: bool) -> Self {
        let (folder, mut text) =
            (Folder::new(), "CHROM\tPOS\tID\tREF\tALT\tSHIFT\tAF\n".to_owned());
        for (at, carriers) in spectrum(1..=100) {
            let frequency = has_frequencies.then(|| (carriers as f64 / 200.0).to_string());
            writeln!(text, "1\t{at}\t.\tA\tC\t0\t{}", frequency.as_deref().unwrap_or("NA"))
                .unwrap();
        }
        let list = VariantList::read_tsv(&folder.write("list.tsv", text)).unwrap();
        Self { folder, list, files: Vec::new(), declarations: Vec::new() }
    }

    /// Returns the files that define the genes, with these further `annotations` and all these `frequencies`.
    fn gene_files(&self, more: &[&str], frequencies: &str) -> GeneFiles {
        let mut all = annotations(&in_genes(0..GENES, 0..GENE_VARIANTS), "lof");
        all.extend(more.iter().map(|name| format!("{name} G0 lof\n")));
        let set = |gene| {
            let lines = all.lines().filter(|line| line.contains(&format!(" G{gene} ")));
            let names = Vec::from_iter(lines.filter_map(|line| line.split(' ').next()));
            format!("G{gene} 1 {} {}\n", 1000 * (gene + 1), names.join(","))
        };
        GeneFiles {
            sets: self.folder.write("sets.txt", String::from_iter((0..GENES).map(set))),
            annotations: self.folder.write("annotations.txt", &all),
            masks: self.folder.write("masks.txt", "M1 lof\n"),
            frequencies: self.folder.write("frequencies.txt", frequencies),
        }
    }

    /// Gives the list one pool for each gene, after its 100 variants.
    fn with_genes(mut self) -> Self {
        self.list = self.list.with_pools(&self.gene_files(&[], "1:1000:A:C 0\n"), 1000).unwrap().0;
        self
    }

    /// Adds a file of one batch's people, which has `records` of a position and a number of carriers.
    fn with_file(self, batch: usize, records: &[(u32, usize)], declared: Declarations) -> Self {
        let line = |&(at, carriers): &(u32, usize)| {
            let call =
                |person| if (person + at as usize) % PEOPLE < carriers { " 0/1" } else { " 0/0" };
            format!("1 {at} A C GT{}", String::from_iter((0..PEOPLE).map(call)))
        };
        self.with_lines(batch, &Vec::from_iter(records.iter().map(line)), declared)
    }

    fn with_lines(mut self, batch: usize, lines: &[String], declared: Declarations) -> Self {
        let ids = Vec::from_iter((0..PEOPLE).map(|person| format!("p{batch}-{person}")));
        let text = small_vcf(&ids.join(" "), &Vec::from_iter(lines.iter().map(String::as_str)));
        self.files.push(self.folder.write(&format!("{}.vcf", self.files.len()), text));
        self.declarations.push(declared);
        self
    }

    fn with_sequenced(
        self,
        batch: usize,
        records: &[(u32, usize)],
        targets: Option<Targets>,
    ) -> Self {
        let declared = self.sequenced(targets);
        self.with_file(batch, records, declared)
    }

    fn sequenced(&self, targets: Option<Targets>) -> Declarations {
        let annotations = self.list.genes().map(|_| self.folder.path("annotations.txt"));
        Declarations { absent: Some(Absent::Ref), targets, annotations, ..Declarations::default() }
    }

    fn bed(&self, text: &str) -> Option<Targets> {
        Some(Targets::File(self.folder.write("targets.bed", text)))
    }

    /// Imports the files, and returns the number of people with a dosage at each of the list's variants.
    fn called(&self) -> Result<Vec<usize>, ImportError> {
        let (store, declarations) = (self.folder.path("store"), &self.declarations[..]);
        Import { declarations, ..import(&self.files, &self.list, &store) }.run()?;
        let rows = rows_of_store(&Store::open(&store).unwrap());
        Ok(Vec::from_iter(rows.iter().map(|row| row.iter().flatten().count())))
    }

    /// Returns the positions up to 100 at which somebody has no dosage.
    fn positions_with_missing(&self) -> Vec<u32> {
        let called = self.called().unwrap();
        let everybody = called.iter().max().unwrap();
        Vec::from_iter((1..=100).zip(&called).filter(|it| it.1 < everybody).map(|it| it.0))
    }
}

#[test]
fn no_share_of_the_list_earns_a_file_a_zero() {
    for (lacked, has_frequencies) in [(2, false), (2, true), (30, false), (30, true), (90, false)] {
        let site = Site::new(has_frequencies).with_sequenced(0, &spectrum(lacked + 1..=100), None);
        assert_says(site.called().unwrap_err(), &["0.vcf", "absent", "targets = \"genome\""]);
    }
}

#[test]
fn two_exomes_do_not_vouch_for_each_other() {
    let exome = spectrum((1..=100).filter(|at| at % 10 < 7));
    let site = Site::new(false).with_sequenced(0, &exome, None).with_sequenced(1, &exome, None);
    assert_says(site.called().unwrap_err(), &["targets"]);
}

#[test]
fn a_genome_is_homozygous_where_it_lacks_a_rare_variant() {
    let genome = spectrum((1..=100).filter(|at| at % 4 != 1));
    for (has_frequencies, targets) in [(true, None), (false, Some(Targets::Genome))] {
        let site = Site::new(has_frequencies).with_sequenced(0, &genome, targets);
        assert_eq!(site.called().unwrap(), [PEOPLE; 100]);
    }
}

#[test]
fn a_batch_is_missing_at_a_variant_that_it_must_carry() {
    let without_40 = spectrum((1..=100).filter(|at| ![40, 61].contains(at)));
    let genome = || Some(Targets::Genome);
    let by_list = Site::new(true).with_sequenced(0, &without_40, genome());
    let by_batch = Site::new(false).with_sequenced(0, &without_40, genome());
    let by_batch = by_batch.with_sequenced(1, &spectrum(1..=100), genome());
    assert_eq!([by_list, by_batch].map(|it| it.positions_with_missing()), [[40], [40]]);
}

#[test]
fn a_lost_stretch_is_missing_up_to_the_next_common_variants() {
    let first = spectrum((1..=100).filter(|at| !(40..=64).contains(at)));
    for has_frequencies in [false, true] {
        let site = Site::new(has_frequencies).with_sequenced(0, &first, Some(Targets::Genome));
        assert_eq!(site.positions_with_missing(), Vec::from_iter(39..=65));
    }
}

#[test]
fn a_rare_record_outside_the_targets_changes_nothing() {
    for rare in [&[][..], &[31, 71]] {
        let mut records = spectrum((2..=50).step_by(2).chain([80]).chain(rare.iter().copied()));
        records.sort_unstable();
        let site = Site::new(false);
        let bed = site.bed("track name=kit\nchr1\t20\t50\tb\n1 0 30\n");
        let site = site.with_sequenced(0, &records, bed);
        assert_eq!(
            site.positions_with_missing(),
            Vec::from_iter((51..=100).filter(|&at| at != 80))
        );
    }
}

#[test]
fn declared_targets_that_the_records_contradict_stop_the_import() {
    let exome =
        Site::new(true).with_sequenced(0, &spectrum((10..=100).step_by(10)), Some(Targets::Genome));
    assert_says(exome.called().unwrap_err(), &["test `targets`", "lacks most"]);
    let moved = Site::new(false).with_file(0, &spectrum(1..=100), Declarations::default());
    let moved = moved.with_sequenced(0, &spectrum(501..=600), Some(Targets::Genome));
    assert_says(moved.called().unwrap_err(), &["1.vcf", "another genome build"]);
    let site = Site::new(false);
    let bed = site.bed("chr1:1-50\n");
    assert_says(
        site.with_sequenced(0, &spectrum(1..=100), bed).called().unwrap_err(),
        &["line 1", "BED"],
    );
}

#[test]
fn an_exome_beside_an_imputed_file_fills_only_the_pools_of_its_own_people() {
    let imputed = [spectrum(1..=99), in_genes(0..GENES, 0..1)].concat();
    let site = Site::new(false).with_genes();
    let shared = Declarations { absent: None, ..site.sequenced(None) };
    let site = site.with_file(0, &imputed, shared.clone()).with_file(1, &imputed, shared);
    let called = site.with_sequenced(0, &in_genes(0..GENES, 0..30), None).called().unwrap();
    assert_eq!(called[98..], [2 * PEOPLE, 0, PEOPLE, PEOPLE, PEOPLE, PEOPLE]);
}

#[test]
fn a_panel_has_no_pools_in_other_genes() {
    let (panel, exome) = (in_genes(0..2, 0..30), in_genes(0..GENES, 5..35));
    let site = || Site::new(false).with_genes();
    let alone = site().with_sequenced(0, &panel, Some(Targets::Genes));
    assert_eq!(alone.called().unwrap()[100..], [PEOPLE, PEOPLE, 0, 0]);
    let beside_exome = alone.with_sequenced(1, &exome, Some(Targets::Genes));
    assert_eq!(beside_exome.called().unwrap()[100..], [2 * PEOPLE, 2 * PEOPLE, PEOPLE, PEOPLE]);
    // So few records show nothing, and only the declaration tells an uncaptured gene from one without carriers.
    let small = site();
    let bed = small.bed("1 1010 2020\n");
    let small = small.with_sequenced(0, &in_genes(0..1, 0..3), bed);
    assert_eq!(small.called().unwrap()[100..], [PEOPLE, PEOPLE, 0, 0]);
}

#[test]
fn a_batch_that_lacks_part_of_a_gene_has_no_pool_there() {
    let exome = in_genes(0..GENES, 0..GENE_VARIANTS);
    let first_up_to = |end: u32, step: u32| {
        Vec::from_iter(
            exome.iter().copied().filter(|it| it.0 >= 2000 || it.0 < end && it.0 % step == 0),
        )
    };
    let site = || Site::new(false).with_genes().with_sequenced(0, &exome, Some(Targets::Genes));
    let declared = site();
    let bed = declared.bed("1 999 1019\n1 1999 9000\n");
    let declared = declared.with_sequenced(1, &first_up_to(1020, 2), bed);
    assert_eq!(declared.called().unwrap()[100..102], [PEOPLE, 2 * PEOPLE]);
    // Fewer carriers throughout a gene may be its true effect.
    let fewer = site().with_sequenced(1, &first_up_to(2000, 8), Some(Targets::Genes));
    assert_eq!(fewer.called().unwrap()[100..], [2 * PEOPLE; 4]);
}

#[test]
fn a_file_of_snps_is_missing_at_indels() {
    let mut site = Site::new(false);
    let lines = (1..=100).map(|at| format!("1 {at} . A {}", if at % 4 == 0 { "AG" } else { "C" }));
    site.list = list_of(&Vec::from_iter(Vec::from_iter(lines).iter().map(String::as_str)));
    let snps = spectrum((1..=100).filter(|&at| at % 4 != 0 && at != 51));
    let site = site.with_sequenced(0, &snps, Some(Targets::Genome));
    assert_eq!(site.positions_with_missing(), Vec::from_iter((4..=100).step_by(4)));
}

#[test]
fn people_without_a_call_in_a_gene_of_a_merged_file_have_no_pool() {
    let line = |(at, _): (u32, usize)| {
        let uncalled = if at < 2000 { 40 } else { usize::from(at % 2 == 0) };
        format!(
            "1 {at} A C GT{}{} 0/1",
            " ./.".repeat(uncalled),
            " 0/0".repeat(PEOPLE - uncalled - 1)
        )
    };
    let lines = Vec::from_iter(in_genes(0..GENES, 0..10).into_iter().map(line));
    let site = Site::new(false).with_genes();
    let declared = site.sequenced(Some(Targets::Genes));
    assert_eq!(
        site.with_lines(0, &lines, declared).called().unwrap()[100..],
        [60, PEOPLE, PEOPLE, PEOPLE]
    );
}

#[test]
fn annotations_that_miss_records_stop_the_import() {
    let both = in_genes(0..GENES, 0..GENE_VARIANTS);
    let [first, second] =
        [0, 1].map(|lacked| Vec::from_iter(both.iter().copied().filter(|it| it.0 % 3 != lacked)));
    let moved = |(at, _): &(u32, usize)| format!("1:{}:A:C G{} lof\n", at - 500, at / 1000 - 1);
    let site = Site::new(false).with_genes().with_sequenced(0, &first, Some(Targets::Genes));
    let site = site.with_sequenced(1, &second, Some(Targets::Genes));
    for (text, cause) in [
        (annotations(&first, "lof"), "Annotate the variants of every batch"),
        (both.iter().map(moved).collect(), "genome build"),
        (annotations(&first, "lof") + &annotations(&second, "LoF"), "the class lof"),
        (annotations(&both, "lof").replace("G2", "OLD2"), "such as G2"),
    ] {
        site.folder.write("annotations.txt", text);
        assert_says(site.called().unwrap_err(), &["test `annotations`", cause]);
    }
    site.folder.write("annotations.txt", annotations(&both, "lof"));
    assert_eq!(site.called().unwrap()[100..], [2 * PEOPLE; 4]);
}

#[test]
fn frequencies_that_miss_the_annotations_are_refused() {
    let site = Site::new(false);
    let lines = |shift, alleles| {
        let records = in_genes(0..GENES, 0..GENE_VARIANTS).into_iter();
        String::from_iter(records.map(|(at, _)| format!("1:{}:{alleles} 0.04\n", at + shift)))
    };
    for text in [lines(500, "A:C"), lines(0, "G:C") + "1:1000:A:C 0.1\n", "2:5:A:C 0.1\n".into()] {
        let error = site.list.with_pools(&site.gene_files(&[], &text), 1000).err().unwrap();
        assert_says(error, &["frequencies.txt", "genome build"]);
    }
}

#[test]
fn an_indel_that_joins_an_anchored_list_is_not_taken_for_anchored() {
    let (listed, pooled) = ("1:1100:GT:G", "1:1500:CA:C");
    for slid in ["1 1104 TT T", "1 1504 AA A"] {
        let mut site = Site::new(false);
        let files = site.gene_files(&[listed, pooled], &format!("{listed} 0.1\n"));
        let list = site.list.with_pools(&files, 1000).unwrap().0;
        list.write_tsv(&site.folder.path("list.tsv")).unwrap();
        site.list = VariantList::read_tsv(&site.folder.path("list.tsv")).unwrap();
        assert_eq!(site.list.get(101).to_string(), listed);
        assert_eq!((site.list.shift(99), site.list.fits_both_ways(101)), (Some(0), None));
        let (declared, calls) = (site.sequenced(Some(Targets::Genes)), " 0/1".repeat(PEOPLE));
        let site = site.with_lines(
            0,
            &[format!("1 2 A C GT{calls}"), format!("{slid} GT{calls}")],
            declared,
        );
        assert_says(site.called().unwrap_err(), &["0.vcf", "left-align"]);
    }
}
