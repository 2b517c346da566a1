//! Tests how a BED's split indels are read in a cohort of a real size, some of whose calls are wrong.
//!
//! `R` is the genome's REF `A`, `L` the listed insertion `AT`, `T` the insertion `ATT`, and `D` the
//! deletion that mirrors that.

use cofit_genotypes::VariantList;

use crate::alleles::outcome;
use crate::support::*;

/// A site whose people have these genotypes.
struct Site {
    folder: Folder,
    people: Vec<&'static str>,
}

impl Site {
    /// Writes a BED with these options of plink2. So many people who are `LL` get a false `T`.
    fn new(genotypes: &[(&'static str, usize)], wrong_calls: usize, options: &str) -> Self {
        let people = Vec::from_iter(genotypes.iter().flat_map(|&(it, count)| vec![it; count]));
        let first = people.iter().position(|&it| it == "LL").unwrap_or_default();
        let record = |start: &str, copies: &dyn Fn(usize) -> usize| {
            let calls = (0..people.len()).map(|person| ["0/0", "0/1", "1/1"][copies(person)]);
            format!("{start} GT {}", Vec::from_iter(calls).join(" "))
        };
        let copies = |person: usize, allele| people[person].matches(allele).count();
        let is_wrong = |person| (first..first + wrong_calls).contains(&person);
        let mut records = vec![
            record("1 1 A AT", &|it| copies(it, 'L')),
            record("1 1 A ATT", &|it| copies(it, 'T') + usize::from(is_wrong(it))),
        ];
        if people.iter().any(|it| it.contains('D')) {
            records.push(record("1 1 ATT A", &|it| copies(it, 'D')));
        }
        Self::with_records(people.clone(), records, options)
    }

    /// Writes records whose ALT is the given letters of the genotypes, as a VCF and a BED.
    fn of(genotypes: &[(&'static str, usize)], records: &[(&str, &str)], options: &str) -> Self {
        let people = Vec::from_iter(genotypes.iter().flat_map(|&(it, count)| vec![it; count]));
        let lines = records.iter().map(|(start, letters)| {
            let copies = people.iter().map(|it| it.matches(|it| letters.contains(it)).count());
            let calls = Vec::from_iter(copies.map(|copies| ["0/0", "0/1", "1/1"][copies]));
            format!("{start} GT {}", calls.join(" "))
        });
        Self::with_records(people.clone(), lines.collect(), options)
    }

    fn with_records(people: Vec<&'static str>, mut records: Vec<String>, options: &str) -> Self {
        // ALT is the major allele of every second SNP.
        records.extend((1..=10).map(|at| {
            let calls = (0..people.len()).map(|it| ["0/0", "0/1", "1/1"][at % 2 + it % 2]);
            format!("2 {at} A C GT {}", Vec::from_iter(calls).join(" "))
        }));
        let ids = Vec::from_iter((0..people.len()).map(|it| format!("p{it}"))).join(" ");
        let folder = Folder::new();
        folder.write("in.vcf", small_vcf(&ids, &Vec::from_iter(records.iter().map(|it| &it[..]))));
        folder.plink2(&format!("--vcf in.vcf {options} --make-bed --out in"));
        Self { folder, people }
    }

    /// Returns whether the indel's dosages are the copies of `allele`, or `None` if it is left out with
    /// a warning. The list begins with `lines`, and has every second SNP with REF last if `is_mixed`.
    fn counts(&self, lines: &str, is_mixed: bool, allele: char) -> Option<bool> {
        self.counts_in("in.bed", lines, is_mixed, &allele.to_string())
    }

    /// Does the same for any file, and an allele that may have several letters.
    fn counts_in(&self, file: &str, lines: &str, is_mixed: bool, letters: &str) -> Option<bool> {
        let alleles = |at| if is_mixed && at % 2 == 1 { "C A" } else { "A C" };
        let snps: String = (1..=10).map(|at| format!("2 {at} v {}\n", alleles(at))).collect();
        let path = self.folder.write("variants.tsv", format!("{lines}\n{snps}"));
        let (rows, checks) = outcome(&self.folder, &[file], &VariantList::read_tsv(&path).unwrap());
        let is_absent = rows[0].iter().all(Option::is_none);
        assert_eq!(checks, if is_absent { "third alleles" } else { "" });
        let expected =
            self.people.iter().map(|it| Some(it.matches(|it| letters.contains(it)).count() as f64));
        (!is_absent).then(|| expected.eq(rows[0].iter().copied()))
    }
}

const MAJOR_FIRST: &str = "--maj-ref force";
const REF_LAST: &str = "1 1 v AT A";

#[test]
fn wrong_calls_of_a_neighbour_take_no_copies_from_a_major_indel() {
    let genotypes = [("RR", 5), ("RL", 187), ("LL", 1788), ("LT", 20)];
    let (listed, declared) = ("1 1 v A AT", "##reference=GRCh38\n1 1 v A AT");
    let site = Site::new(&genotypes, 5, MAJOR_FIRST);
    assert_eq!(site.counts(declared, false, 'L'), Some(true));
    assert_eq!(site.counts(listed, false, 'L'), None);
    // So many people put even a declared REF in doubt.
    assert_eq!(Site::new(&genotypes, 50, MAJOR_FIRST).counts(declared, false, 'L'), None);
}

#[test]
fn of_a_major_neighbour_the_allele_is_subtracted_that_nobody_contradicts() {
    let genotypes = [("RR", 11), ("RL", 5), ("RT", 123), ("LT", 25), ("TT", 336)];
    assert_eq!(Site::new(&genotypes, 0, MAJOR_FIRST).counts(REF_LAST, false, 'R'), Some(true));
    // One carrier of the listed indel does not show which it is.
    let genotypes = [("RR", 11), ("RT", 123), ("LT", 1), ("TT", 336)];
    assert_eq!(Site::new(&genotypes, 0, MAJOR_FIRST).counts(REF_LAST, false, 'R'), None);
}

#[test]
fn mirrored_neighbours_that_are_written_alike_are_both_subtracted() {
    let of_listed = [("RL", 20), ("LT", 30), ("LD", 10)];
    let others = [("RR", 30), ("RT", 120), ("TT", 200), ("RD", 30), ("TD", 60)];
    let site = Site::new(&[&of_listed[..], &others].concat(), 0, MAJOR_FIRST);
    assert_eq!(site.counts(REF_LAST, false, 'R'), Some(true));
}

#[test]
fn one_wrong_call_does_not_end_the_doubt_about_a_third_allele() {
    let genotypes = [("RR", 13), ("RL", 126), ("RT", 9), ("LL", 308), ("LT", 43), ("TT", 1)];
    for wrong_calls in [0, 1, 3] {
        let found = Site::new(&genotypes, wrong_calls, "").counts(REF_LAST, true, 'R');
        assert_ne!(found, Some(false), "{wrong_calls} wrong calls");
    }
}

#[test]
fn a_declared_ref_costs_no_indel_that_has_another_on_its_haplotypes() {
    // `B` has both.
    let genotypes = [("RR", 490), ("RL", 378), ("RB", 42), ("LL", 73), ("LB", 16), ("BB", 1)];
    let site = Site::of(&genotypes, &[("1 1 A AT", "LB"), ("1 1 AC A", "B")], "");
    site.folder.plink2("--vcf in.vcf --export bgen-1.2 id-paste=iid --out in");
    for file in ["in.vcf", "in.bgen"] {
        let found = site.counts_in(file, "##reference=GRCh38\n1 1 v A AT", false, "LB");
        assert_eq!(found, Some(true), "{file}");
    }
}

#[test]
fn two_probes_of_a_neighbour_are_not_both_subtracted() {
    // The second probe misses `U`.
    let of_listed = [("RR", 720), ("RL", 204), ("LL", 14), ("LT", 4), ("LU", 3)];
    let genotypes = [&of_listed[..], &[("RT", 30), ("RU", 20)]].concat();
    let records = [("1 1 A AT", "L"), ("1 1 A ATT", "TU"), ("1 1 A ATT", "T")];
    let site = Site::of(&genotypes, &records, MAJOR_FIRST);
    assert_ne!(site.counts(REF_LAST, false, 'R'), Some(false));
}

#[test]
fn a_rare_third_allele_is_subtracted_where_the_file_has_the_lists_alt_as_ref() {
    let genotypes = [("RR", 804), ("RG", 180), ("GG", 10), ("RT", 6)];
    let site = Site::of(&genotypes, &[("1 1 G A", "R"), ("1 1 G T", "T")], MAJOR_FIRST);
    assert_eq!(site.counts_in("in.vcf", "##reference=GRCh38\n1 1 v A G", false, "G"), Some(true));
}

#[test]
fn a_probe_for_two_alt_alleles_is_not_subtracted_from_one_of_them() {
    let genotypes = [("RG", 31), ("RT", 8), ("GG", 609), ("GT", 312), ("TT", 40)];
    let site = Site::of(&genotypes, &[("1 1 A G", "G"), ("1 1 G T", "T")], MAJOR_FIRST);
    for file in ["in.vcf", "in.bed"] {
        assert_eq!(site.counts_in(file, "##reference=GRCh38\n1 1 v A G", false, "G"), Some(true));
        assert_eq!(site.counts_in(file, "1 1 v A G", false, "G"), None);
    }
}
