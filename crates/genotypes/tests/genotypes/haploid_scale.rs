//! Tests the scale of haploid dosages in what plink2 and bcftools make of a sound file.

use crate::alleles::outcome;
use crate::support::*;

const PEOPLE: usize = 100;
/// The number of records in each of the five regions.
const RECORDS: usize = 30;

/// A folder with `in.vcf`, and with `in.pgen` made from it. Every second person is male.
struct Source {
    folder: Folder,
    dosages: Vec<Row>,
}

impl Source {
    /// Each haplotype's dosage is one of the `errors` away from 0 or 1.
    fn new(errors: &[f64]) -> Self {
        let (folder, mut random) = (Folder::new(), Random(5));
        let (mut records, mut dosages) = (Vec::new(), Vec::new());
        let regions = [
            ("1", 1000, [2, 2]),
            ("X", 100_000, [2, 2]),
            ("X", 5_000_000, [1, 2]),
            ("Y", 5_000_000, [1, 0]),
            ("MT", 100, [1, 1]),
        ];
        for (chromosome, start, ploidies) in regions {
            for record in 0..RECORDS {
                let cell = |person: usize| {
                    let ploidy = ploidies[person % 2];
                    if ploidy == 0 || random.chance(30) {
                        return (if ploidy == 2 { "./.:." } else { ".:." }.to_owned(), None);
                    }
                    let haplotypes = Vec::from_iter(
                        (0..ploidy)
                            .map(|_| (f64::from(random.chance(300)) - random.pick(errors)).abs()),
                    );
                    let calls = Vec::from_iter(haplotypes.iter().map(|h| h.round().to_string()));
                    let ds: f64 = haplotypes.iter().sum();
                    (format!("{}:{ds}", calls.join("/")), Some(2.0 * ds / f64::from(ploidy)))
                };
                let (cells, row): (Vec<_>, Row) = (0..PEOPLE).map(cell).unzip();
                let position = start + record;
                records.push(format!("{chromosome} {position} A C GT:DS {}", cells.join(" ")));
                dosages.push(row);
            }
        }
        let people = Vec::from_iter((0..PEOPLE).map(|person| format!("p{person}")));
        let vcf = small_vcf(&people.join(" "), &Vec::from_iter(records.iter().map(String::as_str)));
        folder.write("in.vcf", vcf.replace("##INFO", "##contig=<ID=Y>\n##contig=<ID=MT>\n##INFO"));
        let sexes = (0..PEOPLE).map(|person| format!("p{person} {}\n", 1 + person % 2));
        folder.write("sex.psam", "#IID SEX\n".to_owned() + &String::from_iter(sexes));
        folder
            .plink2("--vcf in.vcf dosage=DS --psam sex.psam --split-par b38 --make-pgen --out in");
        Self { folder, dosages }
    }

    /// Has many uncertain dosages, some of which plink2 writes as `0/1` for a male.
    fn uncertain() -> Self {
        Self::new(&[0.0, 0.0, 0.0625, 0.125, 0.25, 0.375, 0.46875])
    }

    /// Checks that a file gives the source's dosages wherever `is_kept` holds for the variant and
    /// the person, and returns the checks that warned.
    #[track_caller]
    fn compare(&self, name: &str, is_kept: impl Fn(usize, usize) -> bool) -> String {
        let (mut got, checks) = outcome(&self.folder, &[name], &self.folder.list("in.vcf"));
        let mut expected = self.dosages.clone();
        for rows in [&mut got, &mut expected] {
            for (variant, row) in rows.iter_mut().enumerate() {
                let lost =
                    row.iter_mut().enumerate().filter(|(person, _)| !is_kept(variant, *person));
                lost.for_each(|(_, dosage)| *dosage = None);
            }
        }
        // plink2 rounds to four or five decimals.
        assert_same(&map_rows(&got, |dosage| (32.0 * dosage).round() / 32.0), &expected, name);
        checks
    }

    /// Imports a file, and returns the regions that have dosages, and the checks that warned.
    fn kept_regions(&self, name: &str) -> (Vec<bool>, String) {
        let (rows, checks) = outcome(&self.folder, &[name], &self.folder.list("in.vcf"));
        let has_dosage = |rows: &[Row]| rows.iter().flatten().any(Option::is_some);
        (rows.chunks(RECORDS).map(has_dosage).collect(), checks)
    }
}

#[test]
fn dosages_without_calls_on_y_and_mt_are_doubled_if_carriers_have_1() {
    let source = Source::uncertain();
    source.folder.run("bcftools annotate -x FORMAT/GT -Ob -o bare.bcf in.vcf");
    // X is left out, since nothing says who is male.
    assert_eq!(source.compare("bare.bcf", |variant, _| variant >= 3 * RECORDS), "ploidy");
}

#[test]
fn dosages_without_calls_on_y_and_mt_must_show_their_scale() {
    let folder = Folder::new();
    let list = list_of(&["1 1 v A C", "MT 1 v A C"]);
    for gt in ["", ".:", "./.:"] {
        for (written, expected, check) in [
            ("1 0.25 1 0.9375", "2 0.5 2 1.875", ""),
            ("2 0.25 1 0", "2 0.25 1 0", ""),
            ("0 0 0 0", "0 0 0 0", ""),
            ("1 0.25 0 0", ". . . .", "ploidy on MT"),
        ] {
            let format = if gt.is_empty() { "DS" } else { "GT:DS" };
            let cells = written.replace(' ', &format!(" {gt}"));
            let records = ["1 1 A C DS 0 1 2 1", &format!("MT 1 A C {format} {gt}{cells}")];
            folder.write("in.vcf", small_vcf("a b c d", &records));
            let expected = (rows(&["0 1 2 1", expected]), check.to_owned());
            assert_eq!(outcome(&folder, &["in.vcf"], &list), expected, "{gt}{written}");
        }
    }
}

#[test]
fn males_whom_plink2_wrote_just_above_1_do_not_pass_for_females() {
    let source = Source::uncertain();
    source.folder.plink2("--pfile in --export vcf vcf-dosage=DS-force --out out");
    source.folder.run("bcftools annotate -x FORMAT/GT -o bare.vcf out.vcf");
    assert_eq!(source.kept_regions("bare.vcf").0, [true, false, false, false, false]);
    // Here every male has such a value.
    let source = Source::new(&[0.0, 0.25, 0.46875, 0.46875, 0.53125, 0.53125]);
    source.folder.plink2("--pfile in --export vcf vcf-dosage=DS-force --out out");
    source.folder.run("bcftools annotate -x FORMAT/GT -o bare.vcf out.vcf");
    assert_eq!(source.kept_regions("bare.vcf").0, [true, false, false, false, false]);
}

#[test]
fn other_samples_hds_in_a_bcf_from_plink2_is_not_used() {
    // With the second errors, all that plink2 writes as HDS is between 0 and 1.
    for source in [Source::uncertain(), Source::new(&[0.0, 0.0, 0.0, 0.125, 0.25])] {
        source.folder.plink2("--pfile in --export bcf vcf-dosage=HDS-force --out out");
        source.folder.run("bcftools view -o out.vcf out.bcf");
        for name in ["out.bcf", "out.vcf"] {
            assert_eq!(source.compare(name, |_, _| true), "");
        }
    }
}

#[test]
fn an_hds_shows_the_ploidy_only_if_it_agrees_with_ds() {
    let folder = Folder::new();
    let records = [
        "X 5000000 A C GT:DS:HDS 1:1:1 0:0:0 1:1:1 0/0:0:0,0",
        "X 5000001 A C GT:DS:HDS .:0.25:0.75,0.75 .:0.25:0.125,0.125 1:1:1 ./.:0.25:0.5",
        "X 5000002 A C GT:DS:HDS ./.:0.75:0.375 ./.:1.25:0.625 ./.:0.75:0.75 1/1:2:1,1",
    ];
    folder.write("in.vcf", small_vcf("a b c female", &records));
    let expected = rows(&["2 0 2 0", "0.5 0.5 2 0.25", "0.75 1.25 1.5 2"]);
    assert_same(&folder.imported("in.vcf", &folder.list("in.vcf")), &expected, "X");
}

#[test]
fn removing_calls_changes_no_dosage() {
    let source = Source::uncertain();
    for field in ["DS-force", "HDS-force"] {
        source.folder.plink2(&format!("--pfile in --export vcf vcf-dosage={field} --out out"));
        for target in ["a", "q -i 'FMT/DS>0.01 & FMT/DS<0.99'", "q -i 'GT=\"het\"'"] {
            source.folder.run(&format!("bcftools +setGT out.vcf -o set.vcf -- -n . -t {target}"));
            assert_eq!(source.compare("set.vcf", |_, _| true), "", "{field} {target}");
        }
    }
}

#[test]
fn haploid_dosages_are_doubled_where_every_missing_call_is_diploid() {
    let source = Source::uncertain();
    source.folder.run(
        "bcftools +setGT in.vcf -- -n . -t q -i 'FMT/DS>0.1 & FMT/DS<0.9' \
         | sed 's|\\t[.]:|\\t./.:|g' >set.vcf",
    );
    assert_eq!(source.compare("set.vcf", |_, _| true), "");
}

#[test]
fn males_who_are_diploid_in_some_records_are_not_doubled_there() {
    let folder = Folder::new();
    let records = [
        "X 5000000 A C GT 1 0 1 0/0",
        "X 5000001 A C GT:DS 0/0:. ./.:0.25 0/0:. ./.:0.25",
        "X 5000002 A C GT:DS ./.:1.75 ./.:0.25 ./.:0.5 ./.:0.25",
        "X 5000003 A C GT:DS ./.:0.25 ./.:0.25 ./.:0.5 ./.:0.25",
    ];
    folder.write("in.vcf", small_vcf("a b c female", &records));
    let expected = rows(&["2 0 2 0", "0 0.25 0 0.25", "1.75 0.25 0.5 0.25", "0.25 0.25 0.5 0.25"]);
    assert_same(&folder.imported("in.vcf", &folder.list("in.vcf")), &expected, "X");
}

#[test]
fn the_calls_that_a_merge_gives_to_absent_people_change_no_dosage() {
    let source = Source::uncertain();
    let Source { folder, .. } = &source;
    for field in ["DS", "DS-force"] {
        folder.plink2(&format!("--pfile in --export vcf vcf-dosage={field} --out out"));
        // The first batch has four people, or half of them, or the males.
        for (first, step) in [(4, 1), (PEOPLE / 2, 1), (PEOPLE, 2)] {
            let order = Vec::from_iter((0..PEOPLE).map(|person| format!("p{person}\n")));
            folder.write("all", order.concat());
            folder.write("some", String::from_iter(order[..first].iter().step_by(step).cloned()));
            let is_kept = |variant: usize, person: usize| {
                let position = [1000, 100_000, 5_000_000, 5_000_000, 100][variant / RECORDS];
                let is_in_first = person < first && person.is_multiple_of(step);
                (position + variant % RECORDS) % 3 != usize::from(is_in_first)
            };
            for (batch, people) in [(1, "some"), (0, "^some")] {
                folder.run(&format!(
                    "bcftools view -S {people} out.vcf | awk '/^#/ || $2 % 3 != {batch}' \
                     | bcftools sort -Ob -o {batch}.bcf; bcftools index -f {batch}.bcf"
                ));
            }
            for option in ["", "-0"] {
                folder.run(&format!("bcftools merge {option} ?.bcf | bcftools view -S all >m.vcf"));
                assert_eq!(source.compare("m.vcf", is_kept), "", "{field} {first} {option}");
            }
        }
    }
}

#[test]
fn diploid_calls_over_haploid_dosages_cost_their_chromosomes() {
    let source = Source::uncertain();
    source.folder.plink2("--pfile in --export vcf vcf-dosage=DS-force --out out");
    for command in ["+setGT out.vcf -- -t . -n c:0/0", "+fixploidy in.vcf -- -f 2"] {
        source.folder.run(&format!("bcftools {command} >set.vcf"));
        let (kept, checks) = source.kept_regions("set.vcf");
        assert_eq!(kept, [true, false, false, false, false], "{command}");
        assert_eq!(checks, "ploidy, ploidy on Y, ploidy on MT");
    }
}

#[test]
fn haploid_people_without_alt_are_not_taken_for_diploid() {
    let folder = Folder::new();
    // The first two people have a `0/1` of plink2's, or a `0/0` of a merge, beside `./.`.
    for (chromosome, last, dosages) in
        [("X", "0/0 ./.:0.25 0/0", "0 0.25 0"), ("MT", "0 1 0", "0 2 0")]
    {
        let last = Vec::from_iter(last.split(' ').zip(dosages.split(' ')));
        for (written, read) in [("0/1:1.0625", "1.0625"), ("0/1:1.25", "1.25"), ("0/0", "0")] {
            let cells = ["0 0 0 1", "./.:0.25 ./.:0.125 1 1", &format!("{written} {written} 1 1")];
            let records = Vec::from_iter((0..3).map(|n| {
                format!("{chromosome} {} A C GT:DS {} {}", 5_000_000 + n, cells[n], last[n].0)
            }));
            let records = Vec::from_iter(records.iter().map(String::as_str));
            folder.write("in.vcf", small_vcf("a b c d e", &records));
            let expected = rows(&[
                &format!("0 0 0 2 {}", last[0].1),
                &format!("0.5 0.25 2 2 {}", last[1].1),
                &format!("{read} {read} 2 2 {}", last[2].1),
            ]);
            assert_same(&folder.imported("in.vcf", &folder.list("in.vcf")), &expected, written);
        }
    }
}

#[test]
fn a_female_without_alt_is_not_doubled_for_the_call_that_a_merge_gives_her() {
    let folder = Folder::new();
    let records = [
        "X 5000000 A C GT:DS 1 0 0",
        "X 5000001 A C GT:DS 1 0 0/0",
        "X 5000002 A C GT:DS 1 ./.:0.25 ./.:0.25",
    ];
    folder.write("in.vcf", small_vcf("a b female", &records));
    let expected = rows(&["2 0 0", "2 0 0", "2 0.5 0.25"]);
    assert_same(&folder.imported("in.vcf", &folder.list("in.vcf")), &expected, "X");
}

#[test]
fn women_without_calls_keep_a_short_linked_x() {
    let (folder, mut random) = (Folder::new(), Random(5));
    let (mut records, mut dosages) = (Vec::new(), Vec::new());
    for block in 0..8 {
        let copies = Vec::from_iter((0..PEOPLE).map(|_| random.pick(&[0.0, 0.0, 1.0, 1.0, 2.0])));
        for marker in 0..10 {
            let row = Vec::from_iter(copies.iter().map(|&copies: &f64| {
                let error = random.pick(&[-0.03125, 0.0, 0.03125]);
                (copies + error).clamp(0.0, 2.0)
            }));
            let cells = Vec::from_iter(row.iter().map(f64::to_string)).join(" ");
            records.push(format!("X {} A C DS {cells}", 5_000_000 + 10 * block + marker));
            dosages.push(Row::from_iter(row.into_iter().map(Some)));
        }
    }
    let people = Vec::from_iter((0..PEOPLE).map(|person| format!("p{person}"))).join(" ");
    folder.write("in.vcf", small_vcf(&people, &Vec::from_iter(records.iter().map(String::as_str))));
    assert_eq!(outcome(&folder, &["in.vcf"], &folder.list("in.vcf")), (dosages, String::new()));
}

#[test]
fn a_merge_before_plink2_does_not_make_its_hds_count() {
    let source = Source::new(&[0.0, 0.0, 0.0, 0.125, 0.25]);
    let Source { folder, .. } = &source;
    for (batch, people) in [(0, "p0"), (1, "^p0")] {
        folder.run(&format!(
            "bcftools view -s {people} in.vcf | bcftools sort -Ob -o {batch}.bcf; \
             bcftools index {batch}.bcf"
        ));
    }
    folder.run("bcftools merge -o m.vcf ?.bcf");
    folder.plink2("--vcf m.vcf dosage=DS --psam sex.psam --split-par b38 --make-pgen --out m");
    folder.plink2("--pfile m --export bcf vcf-dosage=HDS-force --out out");
    folder.run("bcftools view -o out.vcf out.bcf");
    for name in ["out.bcf", "out.vcf"] {
        assert_eq!(source.compare(name, |_, _| true), "");
    }
}

#[test]
fn a_merge_after_plink2_keeps_the_hds_of_another_batch() {
    let folder = Folder::new();
    folder.write("a.vcf", small_vcf("a", &["1 1 A C GT:DS 0/0:0.25"]));
    folder.write("b.vcf", small_vcf("b", &["1 1 A C GT:HDS ./.:0.25,0.5"]));
    folder.plink2("--vcf a.vcf dosage=DS --export vcf vcf-dosage=DS-force --out p");
    folder.run("for f in p b; do bcftools view -Ob -o $f.bcf $f.vcf; bcftools index $f.bcf; done");
    folder.run("bcftools merge -o m.vcf p.bcf b.bcf");
    assert_same(&folder.imported("m.vcf", &folder.list("a.vcf")), &rows(&["0.25 0.75"]), "merged");
}

#[test]
fn other_samples_hds_is_not_used_after_a_merge_or_without_the_header() {
    for source in [Source::uncertain(), Source::new(&[0.0, 0.0, 0.0, 0.125, 0.25])] {
        let Source { folder, .. } = &source;
        folder.plink2("--pfile in --export bcf vcf-dosage=HDS-force --out out");
        for (batch, people) in [(0, "p0,p1"), (1, "^p0,p1")] {
            folder.run(&format!(
                "bcftools view -Ou -s {people} out.bcf | bcftools sort -Ob -o {batch}.bcf; \
                 bcftools index {batch}.bcf"
            ));
        }
        folder.run("bcftools merge -Ob -o merged.bcf ?.bcf");
        folder.run("bcftools view merged.bcf | grep -v '^##source\\|^##bcftools' >bare.vcf");
        for name in ["merged.bcf", "bare.vcf"] {
            assert_eq!(source.compare(name, |_, _| true), "");
        }
    }
}

#[test]
fn haploid_probabilities_from_plink2_need_a_call_or_a_vcf_to_show_their_order() {
    // Every dosage is certain, or too uncertain for a call.
    let source = Source::new(&[0.0, 0.0, 0.25]);
    let Source { folder, .. } = &source;
    for format in ["bcf", "vcf"] {
        folder.plink2(&format!("--pfile in --export {format} vcf-dosage=GP --out out"));
    }
    folder.run("bcftools view -o faulty.vcf out.bcf; bcftools view -Ob -o sound.bcf out.vcf");
    folder.run("bcftools view -Ob -o faulty.bcf faulty.vcf; bcftools view -o sound.vcf sound.bcf");
    for name in ["out.bcf", "faulty.vcf", "faulty.bcf"] {
        let (files, list) = ([folder.path(name)], folder.list("in.vcf"));
        let error = import(&files, &list, &folder.path("refused")).run().unwrap_err();
        assert_says(error, &[name, "may be reversed", "export a VCF"]);
    }
    for name in ["out.vcf", "sound.bcf", "sound.vcf"] {
        assert_eq!(source.compare(name, |_, _| true), "");
    }
    let source = Source::new(&[0.0, 0.03125, 0.25]);
    source.folder.plink2("--pfile in --export vcf vcf-dosage=GP --out out");
    source.folder.run("bcftools view -Ob <out.vcf >piped.bcf");
    assert_eq!(source.compare("piped.bcf", |_, _| true), "");
}

#[test]
fn calls_that_are_all_overwritten_show_no_ploidy() {
    let source = Source::uncertain();
    source.folder.run("bcftools +setGT in.vcf -o set.vcf -- -t a -n c:0/0");
    let (kept, checks) = source.kept_regions("set.vcf");
    assert_eq!(kept, [true, false, false, false, false]);
    assert_eq!(checks, "ploidy, ploidy on Y, ploidy on MT");
    // These values are on the diploid scale.
    let folder = Folder::new();
    let cells = "A C GT:DS 0/0:2 0/0:0 0/0:2 0/0:2";
    let records = [format!("X 5000000 {cells}"), format!("MT 1 {cells}")];
    folder.write("in.vcf", small_vcf("a b c d", &[&records[0], &records[1]]));
    let expected = (rows(&["2 0 2 2"; 2]), String::new());
    assert_eq!(outcome(&folder, &["in.vcf"], &folder.list("in.vcf")), expected);
}

#[test]
fn males_whom_plink2_wrote_under_another_threshold_do_not_pass_for_females() {
    let source = Source::new(&[0.0, 0.375]);
    source.folder.plink2("--pfile in --hard-call-threshold 0.4 --make-pgen --out wide");
    source.folder.plink2("--pfile wide --export vcf vcf-dosage=DS-force --out out");
    assert_eq!(source.compare("out.vcf", |_, _| true), "");
    source.folder.run("bcftools annotate -x FORMAT/GT -o bare.vcf out.vcf");
    assert_eq!(source.kept_regions("bare.vcf").0[..3], [true, false, false]);
}

#[test]
fn somebody_who_has_only_double_dots_as_males_do_costs_x() {
    let folder = Folder::new();
    let list = list_of(&["1 1 v A C", "X 5000000 v A C", "X 5000001 v A C"]);
    for (male, last, expected, check) in [
        ("./.", "./.", [". . .", ". . ."], "ploidy"),
        (".", "./.", ["2 0 0.25", "0.5 2 0.25"], ""),
        ("./.", "0/1", ["2 0 0.25", "0.5 2 0.25"], ""),
    ] {
        let first = format!("X 5000000 A C GT:DS 1:1 0:0 {last}:0.25");
        let second = format!("X 5000001 A C GT:DS {male}:0.25 1:1 ./.:0.25");
        folder.write("in.vcf", small_vcf("a b c", &["1 1 A C DS 0 1 2", &first, &second]));
        let (dosages, checks) = outcome(&folder, &["in.vcf"], &list);
        assert_eq!(checks, check, "{male} {last}");
        assert_same(&dosages[1..], &rows(&expected), last);
    }
}

#[test]
fn batches_on_two_scales_cost_mt_and_heteroplasmy_does_not() {
    let folder = Folder::new();
    let people = Vec::from_iter((0..PEOPLE).map(|person| format!("p{person}"))).join(" ");
    for (halved, heteroplasmy, check) in [(PEOPLE / 2, 0, "ploidy on MT"), (0, 0, ""), (0, 20, "")]
    {
        let (mut random, mut records) = (Random(5), Vec::new());
        records.push(format!("1 1 A C DS{}", " 1".repeat(PEOPLE)));
        for position in 1..=20 {
            let cell = |person| match random.chance(100) {
                true if person >= halved => " 2",
                is_carrier if is_carrier || random.chance(heteroplasmy) => " 1",
                _ => " 0",
            };
            records
                .push(format!("MT {position} A C DS{}", String::from_iter((0..PEOPLE).map(cell))));
        }
        folder.write(
            "in.vcf",
            small_vcf(&people, &Vec::from_iter(records.iter().map(String::as_str))),
        );
        let (dosages, checks) = outcome(&folder, &["in.vcf"], &folder.list("in.vcf"));
        assert_eq!((&checks[..], dosages[1][0].is_some()), (check, check.is_empty()));
    }
}

#[test]
fn a_merged_batch_that_has_only_hds_in_some_records_keeps_it() {
    let folder = Folder::new();
    let hds = "##FORMAT=<ID=HDS,Number=.,Type=Float,Description=\"\">\n#CHROM";
    let whole = "A C GT:DS:HDS 0|1:1:0,1 0|0:0.25:0,0.25";
    for (name, people, second) in [("a", "a b", whole), ("b", "c d", "A C HDS 1,0.5 0,0.75")] {
        let vcf = small_vcf(people, &[&format!("1 1 {whole}"), &format!("1 2 {second}")]);
        folder.write("in.vcf", vcf.replace("#CHROM", hds));
        folder.run(&format!("bcftools view -Ob -o {name}.bcf in.vcf; bcftools index {name}.bcf"));
    }
    folder.run("bcftools merge -o m.vcf a.bcf b.bcf; bcftools view -Ob -o m.bcf m.vcf");
    for name in ["m.vcf", "m.bcf"] {
        let expected = (rows(&["1 0.25 1 0.25", "1 0.25 1.5 0.75"]), String::new());
        assert_eq!(outcome(&folder, &[name], &folder.list("in.vcf")), expected);
    }
}

#[test]
fn other_samples_hds_shows_beside_calls_in_a_merged_file() {
    let folder = Folder::new();
    let records =
        ["1 1 A C GT:DS:HDS 0/0:0:0,0 0/1:1:0,1", "1 2 A C GT:DS:HDS 0/0:0.0625:0,0 ./.:.:0.5,0.5"];
    let merged = "##FORMAT=<ID=HDS,Number=.,Type=Float>\n##bcftools_mergeVersion=1\n#CHROM";
    folder.write("in.vcf", small_vcf("a b", &records).replace("#CHROM", merged));
    folder.run("bcftools view -Ob -o in.bcf in.vcf");
    for name in ["in.vcf", "in.bcf"] {
        assert_same(&folder.imported(name, &folder.list(name)), &rows(&["0 1", "0.0625 ."]), name);
    }
}

/// The survey reads only some records, and may meet no HDS that disagrees.
#[test]
fn other_samples_hds_need_not_show_in_a_merged_file_that_names_plink2() {
    let folder = Folder::new();
    let records =
        ["1 1 A C GT:DS:HDS 0/0:0:0,0 0/1:1:0,1", "1 2 A C GT:DS:HDS 0/0:0:0,0 ./.:.:0.5,0.5"];
    let merged = "##FORMAT=<ID=HDS,Number=.,Type=Float>\n##source=PLINKv2.00\n\
                  ##bcftools_mergeVersion=1\n#CHROM";
    folder.write("in.vcf", small_vcf("a b", &records).replace("#CHROM", merged));
    let dosages = folder.imported("in.vcf", &folder.list("in.vcf"));
    assert_same(&dosages, &rows(&["0 1", "0 ."]), "merged");
}

/// Imports plink2's sound VCF with GP after it has been piped into bcftools. A flag for provisional
/// REFs and a SNP that goes against the list have the frequencies read first.
fn import_piped_probabilities(errors: &[f64]) {
    let source = Source::new(errors);
    let Source { folder, .. } = &source;
    folder.plink2("--pfile in --export vcf vcf-dosage=GP --out out");
    folder.run(
        r"sed '2i ##INFO=<ID=PR,Number=0,Type=Flag>' out.vcf | bcftools view -Ob >piped.bcf
          sed 's/^\(1\t1000\t[^\t]*\t\)A\tC/\1C\tA/' in.vcf >list.vcf",
    );
    let (files, list) = ([folder.path("piped.bcf")], folder.list("list.vcf"));
    assert!(import(&files, &list, &folder.path("s")).run().is_ok(), "a sound file was refused");
}

#[test]
fn haploid_probabilities_are_not_refused_before_the_calls_are_surveyed() {
    import_piped_probabilities(&[0.0, 0.03125, 0.25]);
}

#[test]
#[should_panic(expected = "a sound file was refused")]
fn sound_haploid_probabilities_without_calls_are_imported_after_a_pipe() {
    import_piped_probabilities(&[0.0, 0.0, 0.25]);
}

#[test]
fn an_empty_ds_of_plink2_that_became_0_is_not_used() {
    let source = Source::uncertain();
    let Source { folder, .. } = &source;
    for (mode, kept) in [("DS", [false; 5]), ("DS-force", [true, true, true, false, true])] {
        for format in ["vcf", "bcf"] {
            folder.plink2(&format!("--pfile in --export {format} vcf-dosage={mode} --out out"));
        }
        folder.run(
            "bcftools view -o once.vcf out.bcf; bcftools view -o sound.vcf out.vcf
             bcftools view once.vcf | sed 's/^\\(1\\t1000\\t.*\\tGT\\):DS/\\1:XX/' >twice.vcf",
        );
        for name in ["once.vcf", "sound.vcf"] {
            assert_eq!(source.compare(name, |_, _| true), "");
        }
        // One record keeps only its calls, so that something is left to import.
        let (rows, checks) = outcome(folder, &["twice.vcf"], &folder.list("in.vcf"));
        let has_dosage = |rows: &[Row]| rows[1..].iter().flatten().any(Option::is_some);
        assert_eq!(Vec::from_iter(rows.chunks(RECORDS).map(has_dosage)), kept, "{mode}");
        assert!(checks.contains("stale dosages"), "{mode}");
    }
}

#[test]
fn males_of_a_merged_batch_without_calls_do_not_pass_for_females() {
    let source = Source::uncertain();
    let people =
        |numbers: Vec<usize>| String::from_iter(numbers.iter().map(|it| format!("p{it}\n")));
    for (step, keeps_x) in [(1, false), (2, true)] {
        // With every second person, the batch has only women.
        source.folder.write("batch", people(Vec::from_iter((51..PEOPLE).step_by(step))));
        source.folder.run(
            "bcftools view -S ^batch -Ou in.vcf | bcftools sort -Ob -o 0.bcf
             bcftools view -S batch -Ou in.vcf | bcftools annotate -x FORMAT/GT | bcftools sort -Ob -o 1.bcf
             bcftools index -f 0.bcf; bcftools index -f 1.bcf; bcftools merge -Ob -o merged.bcf ?.bcf",
        );
        let (kept, checks) = source.kept_regions("merged.bcf");
        assert_eq!((kept[2], &checks[..]), (keeps_x, if keeps_x { "" } else { "ploidy" }));
    }
}

#[test]
#[should_panic(expected = "halved males were used")]
fn males_of_a_batch_whose_missing_calls_a_merge_filled_do_not_pass_for_females() {
    let source = Source::uncertain();
    source.folder.write("batch", String::from_iter((51..PEOPLE).map(|it| format!("p{it}\n"))));
    source.folder.run(
        "bcftools view -S ^batch -Ou in.vcf | bcftools sort -Ob -o 0.bcf
         bcftools view -S batch -Ou in.vcf | bcftools annotate -x FORMAT/GT | bcftools sort -Ob -o 1.bcf
         bcftools index -f 0.bcf; bcftools index -f 1.bcf; bcftools merge -0 -Ob -o merged.bcf ?.bcf",
    );
    assert!(!source.kept_regions("merged.bcf").0[2], "halved males were used");
}

#[test]
#[should_panic(expected = "a sound variant was left out")]
fn a_0_that_lost_its_call_in_a_join_that_the_header_does_not_show_is_used() {
    let folder = Folder::new();
    let records = ["1 1 A C GT:DS 0/1:1 ./.:0", "1 2 A G GT:DS 0/0:0 0/1:1"];
    folder.write(
        "in.vcf",
        small_vcf("a b", &records).replace("##INFO", "##source=PLINKv2.00\n##INFO"),
    );
    let (_, checks) = outcome(&folder, &["in.vcf"], &folder.list("in.vcf"));
    assert!(checks.is_empty(), "a sound variant was left out");
}

#[test]
fn a_0_that_lost_its_call_when_records_were_joined_is_used() {
    let folder = Folder::new();
    let records = ["1 1 A C GT:DS ./.:0.75 0/0:0", "1 1 A G GT:DS 0/0:0 0/1:1"];
    folder.write(
        "in.vcf",
        small_vcf("a b", &records).replace("##INFO", "##source=PLINKv2.00\n##INFO"),
    );
    folder.run(
        "bcftools norm -m+any -o joined.vcf in.vcf; bcftools norm -m- -o split.vcf joined.vcf",
    );
    for name in ["joined.vcf", "split.vcf"] {
        assert_same(
            &folder.imported(name, &folder.list("in.vcf")),
            &rows(&["0.75 0", "0 1"]),
            name,
        );
    }
}
