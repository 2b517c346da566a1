//! Sequenced files, which lack the variants that none of their people carries.

use std::fmt::Write;
use std::ops::Range;
use std::path::PathBuf;

use cofit_genotypes::{
    Absent, Declarations, GeneFiles, Import, ImportError, ImportTest, Store, Targets, VariantList,
};

use crate::support::{Folder, assert_says, import, list_of, rows, rows_of_store, small_vcf};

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
    /// The number of people in the next file.
    people: usize,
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
        Self::listing(|_, carriers| has_frequencies.then_some(carriers as f64 / 200.0))
    }

    /// Gives the list a `frequency` by each variant's position and its carriers in the [`spectrum`].
    fn listing(frequency: impl Fn(u32, usize) -> Option<f64>) -> Self {
        let (folder, mut text) =
            (Folder::new(), "CHROM\tPOS\tID\tREF\tALT\tSHIFT\tAF\n".to_owned());
        for (at, carriers) in spectrum(1..=100) {
            let frequency = frequency(at, carriers).map(|it| it.to_string());
            writeln!(text, "1\t{at}\t.\tA\tC\t0\t{}", frequency.as_deref().unwrap_or("NA"))
                .unwrap();
        }
        let list = VariantList::read_tsv(&folder.write("list.tsv", text)).unwrap();
        Self { folder, list, people: PEOPLE, files: Vec::new(), declarations: Vec::new() }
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

    fn with_people(self, people: usize) -> Self {
        Self { people, ..self }
    }

    /// Adds a file of one batch's people, which has `records` of a position and a number of carriers.
    fn with_file(self, batch: usize, records: &[(u32, usize)], declared: Declarations) -> Self {
        let line = |&(at, carriers): &(u32, usize)| {
            let call = |person| {
                if (37 * person + at as usize) % self.people < carriers { " 0/1" } else { " 0/0" }
            };
            format!("1 {at} A C GT{}", String::from_iter((0..self.people).map(call)))
        };
        let lines = Vec::from_iter(records.iter().map(line));
        self.with_lines(batch, &lines, declared)
    }

    fn with_lines(mut self, batch: usize, lines: &[String], declared: Declarations) -> Self {
        let ids = Vec::from_iter((0..self.people).map(|person| format!("p{batch}-{person}")));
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

    fn import(&self) -> Result<Store, ImportError> {
        let (store, declarations) = (self.folder.path("store"), &self.declarations[..]);
        Import { declarations, ..import(&self.files, &self.list, &store) }.run()?;
        Ok(Store::open(&store).unwrap())
    }

    /// Imports the files, and returns the number of people with a dosage at each of the list's variants.
    fn called(&self) -> Result<Vec<usize>, ImportError> {
        let rows = rows_of_store(&self.import()?);
        Ok(Vec::from_iter(rows.iter().map(|row| row.iter().flatten().count())))
    }

    /// Returns that number, and the sum of those people's dosages.
    fn called_and_alleles(&self) -> Vec<(usize, f64)> {
        let rows = rows_of_store(&self.import().unwrap());
        Vec::from_iter(
            rows.iter().map(|it| (it.iter().flatten().count(), it.iter().flatten().sum())),
        )
    }

    /// Returns the detail of the warning about variants that only some batches have.
    fn doubted(&self) -> Option<String> {
        let warnings = self.import().unwrap().inventory().warnings.clone();
        warnings.into_iter().find(|it| it.check == "variants of some batches").map(|it| it.detail)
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
        let alleles = |at| genome.iter().find(|it| it.0 == at).map_or(0.0, |it| it.1 as f64);
        assert_eq!(
            site.called_and_alleles(),
            Vec::from_iter((1..=100).map(|at| (PEOPLE, alleles(at))))
        );
    }
}

/// Returns the [`spectrum`] with this many `carriers` at the position 40, and no record if there are none.
fn with_40(carriers: usize) -> Vec<(u32, usize)> {
    let all = spectrum(1..=100).into_iter().map(|it| if it.0 == 40 { (40, carriers) } else { it });
    Vec::from_iter(all.filter(|it| it.1 > 0))
}

#[test]
fn a_batch_is_missing_at_a_common_variant_whether_it_has_no_carrier_or_few() {
    for (people, carriers, missing) in
        [(100, 0, &[40][..]), (100, 9, &[40]), (100, 10, &[]), (50, 7, &[])]
    {
        let site = Site::new(true).with_people(people);
        let site = site.with_sequenced(0, &with_40(carriers), Some(Targets::Genome));
        assert_eq!(site.positions_with_missing(), missing);
        let site =
            site.with_people(PEOPLE).with_sequenced(1, &with_40(COMMON), Some(Targets::Genome));
        assert_eq!(site.positions_with_missing(), missing);
        assert_eq!(site.doubted().is_some(), !missing.is_empty());
    }
}

#[test]
fn controls_are_homozygous_at_a_variant_that_only_cases_carry() {
    for (frequency, carriers) in [(None, 40), (Some(0.01), 40), (Some(1e-4), 400)] {
        let site = Site::listing(|at, _| frequency.filter(|_| at == 40)).with_people(1000);
        let site = site.with_sequenced(0, &with_40(0), Some(Targets::Genome));
        let site = site.with_sequenced(1, &with_40(carriers), Some(Targets::Genome));
        assert_eq!(site.called_and_alleles()[39], (2000, carriers as f64));
        assert_eq!(site.doubted().unwrap(), "1 variants, such as 1:40:A:C");
    }
}

#[test]
fn a_batch_that_lacks_a_variant_which_may_be_common_stops_the_import() {
    let site = Site::new(false).with_sequenced(0, &with_40(0), Some(Targets::Genome));
    let mut site = site.with_sequenced(1, &with_40(COMMON), Some(Targets::Genome));
    assert_says(site.called().unwrap_err(), &["0.vcf", "test `targets`", "`exclude`"]);
    site.declarations[0].accept.push(ImportTest::Targets);
    assert_eq!(site.called_and_alleles()[39], (2 * PEOPLE, COMMON as f64));
}

#[test]
fn controls_are_homozygous_in_a_gene_that_only_cases_carry() {
    let site = |targets: Targets, cases: Vec<(u32, usize)>| {
        let others = in_genes(1..GENES, 0..10);
        let site = Site::new(false).with_genes().with_people(1000);
        let site = site.with_sequenced(
            0,
            &[spectrum(1..=100), others.clone()].concat(),
            Some(targets.clone()),
        );
        site.with_sequenced(1, &[spectrum(1..=100), cases, others].concat(), Some(targets))
    };
    for cases in [vec![(1000, 40)], in_genes(0..1, 0..GENE_VARIANTS)] {
        let site = site(Targets::Genome, cases);
        assert_eq!(site.called_and_alleles()[100], (2000, 40.0));
        assert!(site.doubted().is_some());
    }
    // A kit of unknown regions may lack the gene.
    assert_says(
        site(Targets::Genes, vec![(1000, 40)]).called().unwrap_err(),
        &["0.vcf", "BED file"],
    );
}

#[test]
fn a_genome_of_another_ancestry_is_homozygous_at_variants_of_low_frequency() {
    let site = Site::listing(|at, _| Some(if at % 5 == 0 { 0.25 } else { 0.02 })).with_people(1000);
    let carriers =
        |at: u32| if at.is_multiple_of(5) { 400 + at as usize } else { usize::from(at % 20 == 1) };
    let records = Vec::from_iter((1..=100).map(|at| (at, carriers(at))).filter(|it| it.1 > 0));
    let site = site.with_sequenced(0, &records, Some(Targets::Genome));
    assert_eq!(
        site.called_and_alleles(),
        Vec::from_iter((1..=100).map(|at| (1000, carriers(at) as f64)))
    );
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
    let found = site.with_sequenced(0, &in_genes(0..GENES, 0..30), None).called_and_alleles();
    assert_eq!(found[98..100], [(2 * PEOPLE, 2.0), (0, 0.0)]);
    assert_eq!(found[100..], [(PEOPLE, 30.0); 4]);
}

#[test]
fn two_files_of_an_exome_are_homozygous_only_in_genes_and_their_targets() {
    let mut site = Site::new(false).with_people(2);
    let lines = Vec::from_iter((1..=12).map(|at| format!("1 {at} . A C")));
    let files = GeneFiles {
        annotations: site
            .folder
            .write("annotations.txt", "1:10:A:C G lof\n1:11:A:C G synonymous\n1:20:A:C G lof\n"),
        sets: site.folder.write("sets.txt", "G 1 20 1:10:A:C,1:11:A:C,1:20:A:C\n"),
        masks: site.folder.write("masks.txt", "M1 lof\n"),
        frequencies: site.folder.write("frequencies.txt", "1:20:A:C 0\n"),
    };
    let list = list_of(&Vec::from_iter(lines.iter().map(String::as_str)));
    site.list = list.with_pools(&files, 100).unwrap().0;
    let records = |at: &[u32]| Vec::from_iter(at.iter().map(|at| format!("1 {at} A C GT 0/1 0/0")));
    let (bed, imputed) = (site.bed("1 9 11\n1 19 20\n"), records(&[1, 2, 3, 4, 5, 6, 7, 8, 9]));
    let site = site.with_lines(0, &imputed, Declarations::default());
    let site = site.with_lines(0, &records(&[1, 2]), Declarations::default());
    let mut site = site.with_lines(0, &records(&[3, 20]), Declarations::default());
    // Nobody has a record of the unit at 10, the other annotated variant at 11, or the one at 12.
    for (targets, expected) in [
        (Some(Targets::Genes), ["0 0", ". .", ". .", "1 0"]),
        (bed, ["0 0", "0 0", ". .", "1 0"]),
        (Some(Targets::Genome), ["0 0", "0 0", "0 0", "1 0"]),
    ] {
        let declared = site.sequenced(targets);
        site.declarations[1..].fill(declared);
        let found = rows_of_store(&site.import().unwrap());
        assert_eq!((&found[..9], &found[9..]), (&rows(&["1 0"; 9])[..], &rows(&expected)[..]));
    }
}

#[test]
fn files_of_the_same_people_are_judged_together() {
    let genome = spectrum((1..=100).filter(|at| at % 4 != 1));
    let (first, second): (Vec<_>, Vec<_>) = genome.iter().partition(|it| it.0 % 10 == 0);
    let site = Site::new(true).with_sequenced(0, &first, None);
    assert!(site.positions_with_missing().contains(&97));
    let expected =
        spectrum(1..=100).into_iter().map(|(at, it)| (PEOPLE, f64::from(at % 4 != 1) * it as f64));
    assert_eq!(
        site.with_sequenced(0, &second, None).called_and_alleles(),
        Vec::from_iter(expected)
    );
}

#[test]
fn an_exome_keeps_the_carriers_that_imputation_missed() {
    let site = Site::new(false).with_file(0, &with_40(12), Declarations::default());
    let bed = site.bed("1 39 40\n");
    let site = site.with_sequenced(0, &[(40, 30)], bed.clone());
    assert_eq!(site.called_and_alleles()[39], (PEOPLE, 30.0));
    assert_eq!(
        site.with_sequenced(0, &[(40, 29)], bed).called_and_alleles()[39],
        (PEOPLE - 1, 29.0)
    );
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
fn a_small_batch_of_genomes_beside_exomes_needs_few_variants_of_its_own() {
    let [shared, own, introns] = [0..5, 5..GENE_VARIANTS, GENE_VARIANTS..2 * GENE_VARIANTS - 2]
        .map(|it| in_genes(0..GENES, it));
    let site = |carriers: usize| {
        let mut exomes =
            Vec::from_iter(shared.iter().copied().chain(own.iter().map(|it| (it.0, carriers))));
        let mut genomes = [spectrum(1..=100), shared.clone(), introns.clone()].concat();
        exomes.extend(spectrum(1..=100));
        exomes.sort_unstable();
        genomes.sort_unstable();
        let site = Site::new(false).with_genes().with_people(400).with_sequenced(
            0,
            &exomes,
            Some(Targets::Genes),
        );
        site.with_people(PEOPLE).with_sequenced(1, &genomes, Some(Targets::Genome))
    };
    assert_eq!(site(2).called().unwrap()[100..], [500; 4]);
    assert_says(site(1).called().unwrap_err(), &["1.vcf", "Annotate the variants of every batch"]);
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
