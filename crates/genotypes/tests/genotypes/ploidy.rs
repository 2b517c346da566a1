//! Tests that dosages have the right scale, or are left out.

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
    /// Writes `in.vcf`, with one variant on chromosome 1. Every second person is a man, as `sex.tsv`
    /// says. `cell` is given a person and two alleles, which are equal in men. Returns the dosages.
    fn write(
        &self,
        folder: &Folder,
        format: &str,
        cell: impl Fn(usize, [u8; 2]) -> String,
    ) -> Vec<Row> {
        let mut truth = vec![vec![Some(1.0); PEOPLE]];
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
            let alleles =
                |person: usize| [0, 1].map(|k| founders[copied[2 * person + k * (person % 2)]]);
            truth.push((0..PEOPLE).map(|it| Some(alleles(it).iter().sum::<u8>().into())).collect());
            let cells: Vec<_> = (0..PEOPLE).map(|person| cell(person, alleles(person))).collect();
            records.push(format!("X {} A C {format} {}", 5_000_000 + variant, cells.join(" ")));
        }
        let people: Vec<_> = (0..PEOPLE).map(|person| format!("p{person}")).collect();
        let records: Vec<_> = records.iter().map(String::as_str).collect();
        folder.write("in.vcf", small_vcf(&people.join(" "), &records));
        let sexes = (0..PEOPLE).map(|person| format!("p{person}\t{}\n", 1 + person % 2));
        folder.write("sex.tsv", "#IID\tSEX\n".to_owned() + &String::from_iter(sexes));
        truth
    }
}

#[track_caller]
fn verdict(folder: &Folder, name: &str, declared: &str, truth: &[Row]) -> String {
    folder.verdict(&[name], declared, &folder.list("in.vcf"), truth)
}

#[test]
fn halved_males_cost_x_in_every_format() {
    let folder = Folder::new();
    for (variants, first_halved) in [(300, 0), (300, 190), (300, PEOPLE), (1, 0), (1, PEOPLE)] {
        let truth = Population { variants, ..UNLINKED }.write(&folder, "GT", |person, [a, b]| {
            format!("{}|{b}", if person % 2 == 0 && person >= first_halved { 0 } else { a })
        });
        folder.plink2("--vcf in.vcf --make-pgen --out in");
        folder.plink2("--pfile in --make-bed --out in");
        folder.plink2("--pfile in --export bgen-1.2 bits=8 --out in");
        for name in ["in.vcf", "in.pgen", "in.bed", "in.bgen"] {
            assert_eq!(verdict(&folder, name, "", &truth), "set aside: undeclared sex");
            let expected = if first_halved == PEOPLE { "right" } else { "set aside: scale" };
            assert_eq!(verdict(&folder, name, "sex = 'sex.tsv'", &truth), expected, "{name}");
        }
    }
}

#[test]
fn sound_files_keep_x_by_the_sex_in_their_sidecar_files() {
    let folder = Folder::new();
    let linked = Population { founders: 3, switches: 0, ..UNLINKED };
    let rare = Population { variants: 900, frequency: 10, ..UNLINKED };
    for population in [UNLINKED, linked, rare] {
        let truth = population.write(&folder, "GT", |_, [a, b]| format!("{a}/{b}"));
        folder.plink2("--vcf in.vcf --psam sex.tsv --make-pgen --out in");
        folder.plink2("--pfile in --maj-ref force --make-bed --out in");
        folder.plink2("--pfile in --export bgen-1.2 bits=8 id-paste=iid --out in");
        for name in ["in.pgen", "in.bed", "in.bgen"] {
            assert_eq!(verdict(&folder, name, "", &truth), "right", "{name}");
        }
        folder.run("rm in.sample");
        assert_eq!(verdict(&folder, "in.bgen", "sex = 'ploidy'", &truth), "right");
    }
}

#[test]
fn people_of_unknown_sex_are_missing_on_x_and_a_haploid_woman_costs_it() {
    let folder = Folder::new();
    let records =
        ["1 1 A C GT 0/1 0/1 0/1", "X 5000000 A C GT 1 0/1 1/1", "Y 5000000 A C GT 1 0 1"];
    folder.write("in.vcf", small_vcf("a b c", &records));
    let truth = rows(&["1 1 1", "2 1 2", "2 . ."]);
    for (table, expected) in [
        ("\u{feff}\"iid\",\"Sex\"\r\n\"a\",\"M\"\r\n\"b\",\"female\"\r\nc,2.0\r\n", "right"),
        ("IID,note,SEX\na,\"x, y\",1\nb,,2\nc,,2\n", "right"),
        ("\"IID\" \"sex\"\n\"1\" \"a\" 1\n\"2\" \"b\"  2\n\"3\" \"c\" 2\n", "right"),
        ("#FID IID SEX\nf a 1\nf b 2\nf c 0\n", "set aside: unknown sex"),
        ("IID\tage\tSEX\na\t\t2\nb\t50\t2\nc\t50\t2\n", "set aside: ploidy"),
    ] {
        folder.write("sexes", table);
        assert_eq!(verdict(&folder, "in.vcf", "sex = 'sexes'", &truth), expected, "{table}");
    }
    folder.write("sexes", "a 1\n");
    let error = folder.import_declared(&["in.vcf"], "sex = 'sexes'", &folder.list("in.vcf"));
    assert_says(error.err().unwrap(), &["sexes: line 1", "IID and SEX"]);
}

#[test]
fn an_empty_cell_in_a_sidecar_file_shifts_no_column() {
    let folder = Folder::new();
    folder.write(
        "in.vcf",
        small_vcf("a b c", &["1 1 A C GT 0/1 0/1 0/1", "X 5000000 A C GT 1/1 0/1 1/1"]),
    );
    folder.plink2("--vcf in.vcf --make-pgen --export bgen-1.2 id-paste=iid --out in");
    folder.plink2("--vcf in.vcf --make-bed --out in");
    let truth = rows(&["1 1 1", "2 1 ."]);
    for (name, sidecar, text) in [
        ("in.pgen", "in.psam", "#IID,PAT,SEX,PHENO1\na,,1,2\nb,0,2,\r\nc,0,,1\n"),
        ("in.bed", "in.fam", "0,a,0,0,1,2\n,b,0,0,2,1\n0,c,0,0,,1\n"),
        (
            "in.bgen",
            "in.sample",
            "ID_1,ID_2,missing,sex,y\n0,0,0,D,B\n0,a,,1,0\n0,b,0,2,\n0,c,0,,1\n",
        ),
    ] {
        for separator in ["\t", " "] {
            folder.write(sidecar, text.replace(',', separator));
            assert_eq!(verdict(&folder, name, "", &truth), "right: unknown sex", "{sidecar}");
        }
    }
}

#[test]
fn spaces_and_stray_separators_in_a_sidecar_file_shift_no_column() {
    let folder = Folder::new();
    let records = ["1 1 A C GT 0/1 0/1 0/1", "X 5000000 A C GT 1/1 0/1 1/1"];
    folder.write("in.vcf", small_vcf("a b c", &records));
    folder.plink2("--vcf in.vcf --make-pgen --out in");
    for text in [
        "#IID,SEX,Y,POP\na,1,2,White British\nb,2,1,Other\nc,,1,White British\n",
        "#IID,smoking status,SEX,Y\na,0,1,2\nb,1,2,1\nc,0,,1\n",
        "#IID,BATCH,SEX\na,batch 2,1\nb,batch 1,2\nc,batch 2,NA\n",
        "#IID,SEX,Y,\na,1,2,\nb,2,1,\nc,,1,\n",
        "#IID,SEX,Y,Z\na,1,2\nb,2\nc,,1\n",
        "#FID,IID,PAT MAT,SEX\n0,a,0,0,1\n0,b,0 0,2\n0 c 0 0 0\n",
        "#IID,SEX\na,,1\n b  2\nc,0\n",
        "0 a 0 0 1 2 5\n0 b 0 0 2 1 5\n0 c,0 0 ,1 5\n",
        "0 a,0,0,1,-9,\n0 b,0,0,2,-9,\n0 c,0,0,0,-9,\n",
        ",0,a,0,0,1\n,0,b,0,0,2\n,0,c,0,0,0\n",
        "#FID,IID,SEX,P\n0 a,1,2,\n0 b,2,2,\n0 c,0,2,\n",
        "#IID,BATCH,SEX\na,batch 2,1\nb,batch 1,2\nc,batch 2,\n",
        " 0 a 0 0 1\n0 b 0 0  2\n0 c 0 0 0\n",
        "0,,a,,0,,0,,1,,2\n0,,b,,0,,0,,2,,1\n0,,c,,0,,0,,0,,1\n",
    ] {
        folder.write("in.psam", text.replace(',', "\t"));
        let verdict = verdict(&folder, "in.pgen", "", &rows(&["1 1 1", "2 1 ."]));
        assert_eq!(verdict, "right: unknown sex", "{text}");
    }
}

#[test]
fn ploidy_gives_no_sex_where_the_calls_leave_it_open() {
    let folder = Folder::new();
    // plink2 gave the second man no certain call.
    folder.write(
        "in.vcf",
        small_vcf("a b", &["X 5000000 A C GT:DS 1:1 .:0.25", "X 5000001 A C GT:DS 0:0 0/1:1"]),
    );
    let found =
        verdict(&folder, "in.vcf", "sex = 'ploidy'; haploid_ds = '0-1'", &rows(&["2 0.5", "0 1"]));
    assert_eq!(found, "set aside: unknown sex");
    folder.write(
        "in.vcf",
        small_vcf("a b", &["X 5000000 A C GT 1/1 0/1", "Y 5000000 A C GT 1/1 ./."]),
    );
    let found = verdict(&folder, "in.vcf", "sex = 'ploidy'", &rows(&["2 1", "2 ."]));
    assert_eq!(found, "set aside: undeclared sex");
}

#[test]
fn a_small_batch_on_another_scale_costs_mt_and_heteroplasmy_does_not() {
    let folder = Folder::new();
    let people = Vec::from_iter((0..PEOPLE).map(|person| format!("p{person}"))).join(" ");
    for (halved, heteroplasmy, expected) in
        [(8, 0, "set aside: scale"), (0, 0, "right"), (0, 5, "right")]
    {
        let (mut random, mut truth) = (Random(5), vec![vec![Some(1.0); PEOPLE]]);
        let mut records = vec![format!("1 1 A C DS{}", " 1".repeat(PEOPLE))];
        for position in 1..=40 {
            let mut dosage =
                |_| if random.chance(100) { 2.0 } else { f64::from(random.chance(heteroplasmy)) };
            let row = Vec::from_iter((0..PEOPLE).map(&mut dosage));
            let cells =
                (0..PEOPLE).map(|it| format!(" {}", row[it] / if it < halved { 2.0 } else { 1.0 }));
            records.push(format!("MT {position} A C DS{}", String::from_iter(cells)));
            truth.push(row.into_iter().map(Some).collect());
        }
        folder.write(
            "in.vcf",
            small_vcf(&people, &Vec::from_iter(records.iter().map(String::as_str))),
        );
        assert_eq!(verdict(&folder, "in.vcf", "haploid_ds = '0-2'", &truth), expected);
    }
}

#[test]
fn a_record_that_the_survey_skipped_is_held_to_the_same_rules() {
    let folder = Folder::new();
    let cells = |record| match record {
        1 => ".:0.25 0/1:1",
        3 => "0/1:0.9375 0/1:1",
        5 => "1:2 0/1:1",
        _ => "1:1 0/1:1",
    };
    let records =
        Vec::from_iter((0..4000).map(|it| format!("X {} A C GT:DS {}", 5_000_000 + it, cells(it))));
    folder.write("in.vcf", small_vcf("a b", &Vec::from_iter(records.iter().map(String::as_str))));
    let found = verdict(&folder, "in.vcf", "sex = 'ploidy'", &rows(&["2 1"; 4000]));
    assert_eq!(found, "set aside: undeclared scale, ploidy of records");
}

#[test]
fn haploid_calls_may_have_a_ds_of_up_to_2_if_that_is_declared() {
    let folder = Folder::new();
    folder
        .write("in.vcf", small_vcf("a b", &["1 1 A C DS 0 1", "X 5000000 A C GT:DS 1:1.75 0/1:1"]));
    let truth = rows(&["0 1", "1.75 1"]);
    assert_eq!(
        verdict(&folder, "in.vcf", "sex = 'ploidy'; accept = ['scale']", &truth),
        "set aside: accepted scale, scale"
    );
    assert_eq!(verdict(&folder, "in.vcf", "sex = 'ploidy'; haploid_ds = '0-2'", &truth), "right");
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
            let found = verdict(&folder, name, "accept = ['haploid-gp']", &rows(&[expected]));
            assert_eq!(found, "right: accepted haploid-gp");
        }
    }
}

#[test]
fn three_probabilities_for_two_alts_are_haploid_only_if_the_sample_can_be() {
    let folder = Folder::new();
    let import = |record: &str, declared| {
        folder.write("in.vcf", small_vcf("a", &[record]));
        let imported = folder.import_declared(&["in.vcf"], declared, &folder.list("in.vcf"));
        imported.map(|(_, store)| rows_of_store(&store))
    };
    for record in ["1 1 A C,G GT:GP 0/1:0,1,0", "1 1 A C,G GP 0,1,0", "X 1 A C,G GT:GP 0/1:0,1,0"] {
        assert_says(import(record, "").unwrap_err(), &["in.vcf", "GP has too few values"]);
    }
    for record in ["X 1 A C,G GT:GP 1:0,1,0", "X 1 A C,G GP 0,1,0"] {
        assert_eq!(
            import(record, "sex = 'ploidy'; accept = ['haploid-gp']").unwrap(),
            rows(&["2", "0"])
        );
    }
}

#[test]
fn neither_ploidy_nor_a_header_makes_a_halved_man_a_woman() {
    let folder = Folder::new();
    let imputed = format!("##cofit_model={}\n##cofit_array_checks=3\n##INFO", "0".repeat(64));
    for (header, record) in
        [("##INFO", "X 5000000 A C GT:DS 1:1 1|0:1"), (&imputed, "X 5000000 A C DS 1 1")]
    {
        folder.write(
            "in.vcf",
            small_vcf("a b", &["1 1 A C DS 0 1", record]).replace("##INFO", header),
        );
        let found = verdict(&folder, "in.vcf", "haploid_ds = '0-1'", &rows(&["0 1", "2 2"]));
        assert_eq!(found, "set aside: undeclared sex");
    }
}

#[test]
fn an_imputed_file_keeps_x_if_a_few_of_its_people_lost_their_calls() {
    let folder = Folder::new();
    let warning = "##cofit_warning=array ploidy | X | treated as missing | 1 person";
    let header =
        format!("##cofit_model={}\n##cofit_array_checks=3\n{warning}\n##INFO", "0".repeat(64));
    let vcf = small_vcf("a b c", &["1 1 A C DS 0 1 2", "X 5000000 A C DS 2 1 ."]);
    folder.write("in.vcf", vcf.replace("##INFO", &header));
    folder.write("sexes", "IID SEX\na 1\nb 2\nc 0\n");
    let found =
        verdict(&folder, "in.vcf", "sex = 'sexes'; haploid_ds = '0-2'", &rows(&["0 1 2", "2 1 ."]));
    assert_eq!(found, "right: array ploidy");
}

#[test]
fn an_imputed_record_of_x_needs_no_declaration_until_a_merge_adds_people() {
    let folder = Folder::new();
    let key = "##INFO=<ID=COFIT_DIPLOID,Number=1,Type=Integer,Description=\"\">\n##INFO";
    let vcf = small_vcf("a b c", &["1 1 A C GT 0/0 0/1 1/1", "X 5000000 A C DS 2 1 0"]);
    for (people, expected) in [(3, "right"), (400, "right"), (2, "set aside: undeclared sex")] {
        let stated = format!("COFIT_DIPLOID={people}\tDS");
        folder.write("in.vcf", vcf.replace("##INFO", key).replace(".\tDS", &stated));
        folder.run("bcftools view -Ob -o in.bcf in.vcf");
        for name in ["in.vcf", "in.bcf"] {
            assert_eq!(verdict(&folder, name, "", &rows(&["0 1 2", "2 1 0"])), expected);
        }
    }
    // People were dropped, so that a merge could add others within the count.
    let marked = vcf.replace(".\tDS", "COFIT_DIPLOID=400\tDS");
    for (header, declared) in
        [("##bcftools_mergeCommand=merge\n##INFO", ""), ("##INFO", "haploid_ds = '0-1'")]
    {
        folder.write("in.vcf", marked.replace("##INFO", header));
        assert_eq!(
            verdict(&folder, "in.vcf", declared, &rows(&["0 1 2", "2 2 0"])),
            "set aside: undeclared sex"
        );
    }
}

#[test]
fn one_halved_man_among_many_is_missing_on_x() {
    let folder = Folder::new();
    let truth = UNLINKED
        .write(&folder, "GT", |person, [a, b]| format!("{a}|{}", b * u8::from(person != 0)));
    assert_eq!(verdict(&folder, "in.vcf", "sex = 'sex.tsv'", &truth), "set aside: halved people");
}

#[test]
fn only_the_build_makes_a_position_pseudoautosomal() {
    let probes = list_of(&["XY 1000000 . A C", "XY 91700000 . A C", "XY 155800000 . A C"]);
    let others = list_of(&["X 100000000 . A C", "X 154000000 . A C"]);
    let union = cofit_genotypes::VariantList::union(&[probes, others]);
    assert_eq!(Vec::from_iter(union.iter().map(|it| it.chromosome)), ["XY", "X", "X", "X", "XY"]);
    let found = [0, 1, 2, 3, 4].map(|index| union.is_pseudoautosomal_at(index));
    assert_eq!(found, [None, Some(false), Some(false), None, None]);
}

#[test]
fn a_table_of_sexes_names_people_as_a_phenotype_file_does() {
    let folder = Folder::new();
    folder.write("in.vcf", small_vcf("007 0_b a_a", &["X 5000000 A C GT 1 0/1 0"]));
    folder.write("sexes", "IID SEX\na 1\nb 2\nb 2\n7 1\n");
    assert_eq!(verdict(&folder, "in.vcf", "sex = 'sexes'", &rows(&["2 1 0"])), "right");
}

#[test]
fn a_second_header_in_a_table_of_sexes_must_repeat_the_first() {
    let folder = Folder::new();
    for (header, is_read) in [("IID SEX y", true), ("IID y SEX", false)] {
        let path = folder.write("sex.tsv", format!("IID SEX y\na 1 2\n{header}\nb 1 2\n"));
        assert_eq!(cofit_genotypes::SexTable::read(&path).is_ok(), is_read);
    }
}
