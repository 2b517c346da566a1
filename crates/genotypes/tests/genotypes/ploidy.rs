//! Tests that dosages have the right scale, or are left out.

use cofit_genotypes::Store;

use crate::alleles::outcome;
use crate::support::*;

const PEOPLE: usize = 200;

/// Haplotypes on X that copy one of `founders`, and change to another `switches` times in a thousand.
struct Population {
    variants: usize,
    founders: usize,
    switches: usize,
    /// The frequency of ALT among the founders, in thousandths.
    frequency: usize,
}

const UNLINKED: Population =
    Population { variants: 300, founders: 400, switches: 1000, frequency: 300 };

impl Population {
    /// Writes `in.vcf`, with one variant on chromosome 1. `cell` is given a person and two alleles.
    fn write(&self, folder: &Folder, format: &str, cell: impl Fn(usize, [u8; 2]) -> String) {
        let mut random = Random(7);
        let mut copied: Vec<_> = (0..2 * PEOPLE).map(|_| random.below(self.founders)).collect();
        let mut records = vec![format!("1 1 A C GT{}", " 0/1".repeat(PEOPLE))];
        for variant in 0..self.variants {
            let founders = (0..self.founders).map(|_| u8::from(random.chance(self.frequency)));
            let founders: Vec<_> = founders.collect();
            for founder in &mut copied {
                if random.chance(self.switches) {
                    *founder = random.below(self.founders);
                }
            }
            let alleles = |person: usize| [0, 1].map(|k| founders[copied[2 * person + k]]);
            let cells: Vec<_> = (0..PEOPLE).map(|person| cell(person, alleles(person))).collect();
            records.push(format!("X {} A C {format} {}", 5_000_000 + variant, cells.join(" ")));
        }
        let people: Vec<_> = (0..PEOPLE).map(|person| format!("p{person}")).collect();
        let records: Vec<_> = records.iter().map(String::as_str).collect();
        folder.write("in.vcf", small_vcf(&people.join(" "), &records));
    }
}

/// Returns whether the import of a file keeps X, after checking that it warns if it does not.
fn keeps_x(folder: &Folder, name: &str) -> bool {
    let (dosages, checks) = outcome(folder, &[name], &folder.list("in.vcf"));
    let kept = dosages[1..].iter().flatten().any(Option::is_some);
    assert_eq!(checks == "ploidy", !kept, "{name}");
    assert_eq!(dosages[0], [Some(1.0); PEOPLE]);
    kept
}

#[test]
fn halved_males_cost_x_in_every_format() {
    let folder = Folder::new();
    for first_halved in [0, 170, PEOPLE] {
        UNLINKED.write(&folder, "GT", |person, [a, b]| {
            match (person % 2, person >= first_halved) {
                (0, true) => format!("0|{a}"),
                (0, false) => format!("{a}"),
                _ => format!("{a}|{b}"),
            }
        });
        folder.plink2("--vcf in.vcf --make-pgen --out in");
        folder.plink2("--pfile in --make-bed --out in");
        folder.plink2("--pfile in --export bgen-1.2 bits=8 --out in");
        for name in ["in.vcf", "in.pgen", "in.bed", "in.bgen"] {
            assert_eq!(keeps_x(&folder, name), first_halved == PEOPLE, "{name} {first_halved}");
        }
    }
}

#[test]
fn females_alone_are_not_taken_for_halved_males() {
    let folder = Folder::new();
    let linked = Population { founders: 3, switches: 0, ..UNLINKED };
    let rare = Population { variants: 900, frequency: 10, ..UNLINKED };
    for population in [UNLINKED, linked, rare] {
        population.write(&folder, "GT", |_, [a, b]| format!("{a}|{b}"));
        assert!(keeps_x(&folder, "in.vcf"));
        folder.plink2("--vcf in.vcf --make-pgen --out in");
        assert_eq!(outcome(&folder, &["in.pgen"], &folder.list("in.vcf")).1, "");
    }
}

#[test]
fn halved_males_cost_x_where_the_major_allele_is_first() {
    let folder = Folder::new();
    let people = Vec::from_iter((0..PEOPLE).map(|person| format!("p{person}")));
    for scale in [1, 2] {
        let (mut random, mut records) =
            (Random(3), vec![format!("1 1 A C GT{}", " 0/1".repeat(PEOPLE))]);
        for variant in 0..600 {
            let frequency = if variant % 5 == 4 { 650 } else { 100 } + random.below(250);
            let mut copies = Vec::from_iter((0..PEOPLE).map(|person| {
                let [a, b] = [(); 2].map(|()| usize::from(random.chance(frequency)));
                if person % 2 == 0 { scale * a } else { a + b }
            }));
            if copies.iter().sum::<usize>() > PEOPLE {
                copies.iter_mut().for_each(|count| *count = 2 - *count);
            }
            let calls = Vec::from_iter(copies.iter().map(|&count| ["0/0", "0/1", "1/1"][count]));
            records.push(format!("X {} A C GT {}", 5_000_000 + variant, calls.join(" ")));
        }
        let records = Vec::from_iter(records.iter().map(String::as_str));
        folder.write("in.vcf", small_vcf(&people.join(" "), &records));
        folder.plink2("--vcf in.vcf --make-bed --out in");
        for name in ["in.vcf", "in.bed"] {
            assert_eq!(keeps_x(&folder, name), scale == 2, "{name}");
        }
    }
}

#[test]
fn females_from_merged_arrays_keep_x() {
    let (folder, cells) = (Folder::new(), std::cell::Cell::new(0));
    UNLINKED.write(&folder, "GT", |person, [a, b]| {
        let variant = cells.replace(cells.get() + 1) / PEOPLE;
        if person < 100 && !variant.is_multiple_of(50) { "./.".into() } else { format!("{a}/{b}") }
    });
    folder.plink2("--vcf in.vcf --make-bed --out in");
    assert!(keeps_x(&folder, "in.bed"));
}

#[test]
fn females_without_calls_keep_x() {
    let folder = Folder::new();
    // Every person is female, or else every second or every fourth is a halved male.
    for (variants, step) in [(16, usize::MAX), (20, usize::MAX), (24, usize::MAX), (20, 2), (20, 4)]
    {
        let dosage = |person: usize, [a, b]: [u8; 2]| {
            if person % step == 1 && step < PEOPLE { a } else { a + b }
        };
        let population = Population { variants, ..UNLINKED };
        population.write(&folder, "DS", |person, alleles| dosage(person, alleles).to_string());
        assert_eq!(keeps_x(&folder, "in.vcf"), step == usize::MAX, "{variants} {step}");
    }
}

#[test]
fn haploid_probabilities_that_contradict_their_calls_are_refused() {
    let (folder, list) = (Folder::new(), list_of(&["X 5000000 v A C"]));
    let write = |cells| {
        [folder.write("in.vcf", small_vcf("a b c", &[&format!("X 5000000 A C GT:GP {cells}")]))]
    };
    let files = write("1:0.9375,0.0625 .:0.25,0.75 0/1:0,1,0");
    let error = import(&files, &list, &folder.path("store")).run().unwrap_err();
    assert_says(error, &["in.vcf", "contradicts their GT", "export a VCF"]);
    write("1:0.0625,0.9375 .:0.75,0.25 0/1:0,1,0");
    assert_same(&folder.imported("in.vcf", &list), &rows(&["1.875 0.5 1"]), "in order");
}

#[test]
fn few_or_rare_variants_without_calls_show_whether_males_are_halved() {
    let folder = Folder::new();
    for (variants, frequency, scale) in [(20, 10, 1), (20, 10, 2), (1, 300, 1), (1, 300, 2)] {
        let dosage = |person, [a, b]: [u8; 2]| if person % 2 == 0 { scale * a } else { a + b };
        let population = Population { variants, frequency, ..UNLINKED };
        population.write(&folder, "DS", |person, alleles| dosage(person, alleles).to_string());
        assert_eq!(keeps_x(&folder, "in.vcf"), scale == 2, "{variants} variants");
    }
}

#[test]
fn a_file_of_a_pseudoautosomal_region_does_not_cost_x() {
    let folder = Folder::new();
    folder.write("par.vcf", small_vcf("a b c", &["X 100000 A C DS 0 1 0.5"]));
    folder.write("rest.vcf", small_vcf("a b c", &["X 5000000 A C GT 0 1 0/1"]));
    let list = list_of(&["X 100000 v A C", "X 5000000 v A C"]);
    let expected = (rows(&["0 1 0.5", "0 2 1"]), String::new());
    assert_eq!(outcome(&folder, &["par.vcf", "rest.vcf"], &list), expected);
}

#[test]
fn ploidy_is_learnt_on_each_chromosome() {
    let folder = Folder::new();
    let records = [
        "X 5000000 A C GT:DS 1:1 0/0:0 1/1:2",
        "X 5000001 A C GT:DS .:0.25 ./.:0.25 ./.:0.75",
        "MT 1 A C GT:DS 1:1 0:0 .:0.25",
        "MT 2 A C GT:DS .:0.25 .:0.75 .:0.75",
    ];
    folder.write("in.vcf", small_vcf("male female other", &records));
    let expected = rows(&["2 0 2", "0.5 0.25 0.75", "2 0 0.5", "0.5 1.5 1.5"]);
    assert_same(&folder.imported("in.vcf", &folder.list("in.vcf")), &expected, "X and MT");
}

#[test]
fn a_bcf_gives_the_dosages_of_its_vcf_whatever_type_it_declares() {
    let folder = Folder::new();
    for (field, kind, cells, expected) in [
        ("GP", "String", "0/0:0.75,0.25,0 0/1:. 1:0.25,0.75", "0.25 1 1.5"),
        ("HDS", "String", "0/0:0.25,0.125 0/1 1:0.75", "0.375 1 1.5"),
        ("GP", "Integer", "./.:0,1,0 0/1:. .:0,1", "1 1 2"),
    ] {
        let vcf = small_vcf("a b c", &[&format!("1 1 A C GT:{field} {cells}")]);
        let declared = format!("ID={field},Number=.,Type={kind}");
        folder.write("in.vcf", vcf.replace("ID=HDS,Number=2,Type=Float", &declared));
        folder.run("bcftools view -Ob -o in.bcf in.vcf");
        for name in ["in.vcf", "in.bcf"] {
            assert_same(&folder.imported(name, &folder.list(name)), &rows(&[expected]), name);
        }
    }
}

#[test]
fn three_probabilities_for_two_alts_are_haploid_only_if_the_sample_can_be() {
    let folder = Folder::new();
    for (chromosome, fields, is_haploid) in [
        ("1", "GT:GP 0/1:0,1,0", false),
        ("1", "GP 0,1,0", false),
        ("X", "GT:GP 0/1:0,1,0", false),
        ("X", "GT:GP 1:0,1,0", true),
        ("X", "GP 0,1,0", true),
    ] {
        let record = format!("{chromosome} 1 A C,G {fields}");
        let files = [folder.write("in.vcf", small_vcf("a", &[&record]))];
        let (list, store) = (folder.list("in.vcf"), folder.path("store"));
        let outcome = import(&files, &list, &store).run();
        if is_haploid {
            assert_eq!(rows_of_store(&Store::open(&store).unwrap()), rows(&["2", "0"]));
        } else {
            assert_says(outcome.unwrap_err(), &["in.vcf", "GP has too few values"]);
        }
    }
}
