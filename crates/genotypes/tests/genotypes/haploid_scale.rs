//! Tests the scale of haploid dosages in what plink2 and bcftools make of a sound file.

use cofit_genotypes::{Declarations, Import, SexSource, VariantList};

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

    #[track_caller]
    fn verdict(&self, name: &str, declared: &str) -> String {
        self.folder.verdict(&[name], declared, &self.folder.list("in.vcf"), &self.dosages)
    }

    /// Returns the verdict under a list that gives its build's first pseudoautosomal region.
    fn verdict_on_grch38(&self, names: &[&str], declared: &str) -> String {
        let Self { folder, dosages } = self;
        folder.list("in.vcf").write_tsv(&folder.path("list.tsv")).unwrap();
        folder.run(
            "sed -i '/^##/!s/$/\\t0/; s/ALT.0/ALT\\tSHIFT/; 1i##pseudoautosomal=10001-2781479' list.tsv",
        );
        let list = VariantList::read_tsv(&folder.path("list.tsv")).unwrap();
        folder.verdict(names, declared, &list, dosages)
    }

    fn export(&self, format: &str, field: &str) {
        self.folder.plink2(&format!("--pfile in --export {format} vcf-dosage={field} --out out"));
    }

    /// Splits a file into two batches, passes the second through `edit`, and merges them again.
    fn merge_batches(&self, name: &str, edit: &str, options: &str) {
        self.folder.write("batch", String::from_iter((51..PEOPLE).map(|it| format!("p{it}\n"))));
        self.folder.run(&format!(
            "bcftools view -S ^batch -Ou {name} | bcftools sort -Ob -o 0.bcf
             bcftools view -S batch -Ou {name} | {edit} | bcftools sort -Ob -o 1.bcf
             bcftools index -f 0.bcf; bcftools index -f 1.bcf
             bcftools merge {options} -Ob -o merged.bcf ?.bcf"
        ));
    }
}

const SEX: &str = "sex = 'sex.psam'";
const TO_ONE: &str = "sex = 'sex.psam'; haploid_ds = '0-1'";
const TO_TWO: &str = "sex = 'sex.psam'; haploid_ds = '0-2'";
const AS_PLINK2_WRITES: &str = "sex = 'sex.psam'; haploid_ds = '0-1'; accept = ['ploidy']";

#[test]
fn a_servers_vcf_needs_only_sexes_and_a_pgen_with_them_nothing() {
    let source = Source::uncertain();
    source.folder.run("bcftools view -Ob -o in.bcf in.vcf");
    source.merge_batches("in.vcf", "cat", "");
    for name in ["in.vcf", "in.bcf", "merged.bcf"] {
        assert_eq!(source.verdict(name, ""), "set aside: undeclared sex");
        assert_eq!(source.verdict(name, SEX), "right");
    }
    assert_eq!(source.verdict("in.pgen", ""), "right");
}

#[test]
fn dosages_without_calls_need_sex_and_a_scale() {
    let source = Source::uncertain();
    source.folder.run("bcftools annotate -x FORMAT/GT -Ob -o bare.bcf in.vcf");
    assert_eq!(source.verdict("bare.bcf", ""), "set aside: undeclared sex, undeclared scale");
    assert_eq!(source.verdict("bare.bcf", SEX), "set aside: undeclared scale");
    assert_eq!(source.verdict("bare.bcf", TO_TWO), "set aside: scale");
    // Only the list can say whether the ends of X are pseudoautosomal.
    assert_eq!(source.verdict("bare.bcf", TO_ONE), "set aside: undeclared scale");
    assert_eq!(source.verdict_on_grch38(&["bare.bcf"], TO_ONE), "right");
}

#[test]
fn the_vcf_of_plink2_needs_its_scale_declared() {
    for field in ["DS", "DS-force", "HDS", "HDS-force"] {
        let source = Source::new(&[0.0, 0.0, 0.0, 0.125, 0.25]);
        source.export("vcf", field);
        assert_eq!(source.verdict("out.vcf", SEX), "set aside: undeclared scale");
        assert_eq!(source.verdict("out.vcf", TO_ONE), "right");
        // Here plink2 also calls men `0/1`, with a DS on the other scale.
        let source = Source::uncertain();
        source.export("vcf", field);
        assert_eq!(source.verdict("out.vcf", TO_ONE), "set aside: ploidy");
        assert_eq!(source.verdict("out.vcf", AS_PLINK2_WRITES), "right: accepted ploidy");
    }
}

#[test]
fn the_lines_for_plink2s_uncertain_men_are_drafted() {
    let source = Source::uncertain();
    source.export("vcf", "DS");
    let (files, list) = ([source.folder.path("out.vcf")], source.folder.list("in.vcf"));
    let sex = Some(SexSource::File(source.folder.path("sex.psam")));
    let (declarations, store) =
        (&[Declarations { sex, ..Default::default() }], source.folder.path("unused"));
    let check = Import { declarations, ..import(&files, &list, &store) }.check().unwrap();
    let lines = cofit_genotypes::draft_declarations(&[&check.evidence[0]]);
    let declared = String::from_iter(lines.into_iter().map(|it| it.line + ";")) + SEX;
    assert_eq!(source.verdict("out.vcf", &declared), "right: accepted ploidy");
}

#[test]
fn men_whom_plink2_wrote_as_haploid_in_a_pseudoautosomal_region_are_not_halved() {
    let source = Source::uncertain();
    source.folder.plink2("--pfile in --merge-par --export vcf vcf-dosage=DS --out out");
    assert_eq!(source.verdict("out.vcf", AS_PLINK2_WRITES), "right: accepted ploidy");
}

#[test]
fn two_scales_are_not_used_once_the_calls_that_told_them_apart_are_gone() {
    for (source, threshold) in [(Source::uncertain(), 0.1), (Source::new(&[0.0, 0.375]), 0.4)] {
        source
            .folder
            .plink2(&format!("--pfile in --hard-call-threshold {threshold} --make-pgen --out in"));
        source.export("vcf", "DS-force");
        for command in
            ["annotate -x FORMAT/GT", "+setGT -- -n . -t a", "+setGT -- -n . -t q -i 'GT=\"het\"'"]
        {
            source
                .folder
                .run(&format!("grep -v '^##source' out.vcf | bcftools {command} >set.vcf"));
            for declared in [TO_ONE, TO_TWO] {
                let verdict = source.verdict("set.vcf", declared);
                assert_eq!(verdict, "set aside: scale", "{command} {declared}");
            }
        }
    }
}

#[test]
fn haploid_dosages_beside_double_dots_have_the_declared_scale() {
    let source = Source::uncertain();
    source.folder.run(
        "bcftools +setGT in.vcf -- -n . -t q -i 'FMT/DS>0.1 & FMT/DS<0.9' \
         | sed 's|\\t[.]:|\\t./.:|g' >set.vcf",
    );
    assert_eq!(source.verdict("set.vcf", SEX), "set aside: undeclared scale");
    assert_eq!(source.verdict("set.vcf", TO_ONE), "right");
}

#[test]
fn diploid_calls_over_haploid_dosages_are_not_used() {
    let source = Source::uncertain();
    source.folder.run("bcftools +fixploidy in.vcf -- -f 2 >set.vcf");
    assert_eq!(source.verdict("set.vcf", ""), "set aside: undeclared sex, undeclared scale");
    assert_eq!(source.verdict("set.vcf", "sex = 'ploidy'"), "stopped: calls");
    assert_eq!(source.verdict("set.vcf", TO_TWO), "set aside: scale");
    assert_eq!(source.verdict("set.vcf", TO_ONE), "set aside: undeclared scale");
    assert_eq!(source.verdict_on_grch38(&["set.vcf"], TO_ONE), "right");
    source.export("vcf", "DS-force");
    for command in ["+setGT out.vcf -- -t . -n c:0/0", "+setGT in.vcf -- -t a -n c:0/0"] {
        source.folder.run(&format!("bcftools {command} >set.vcf"));
        assert_eq!(source.verdict("set.vcf", "accept = ['filled-calls']"), "stopped: calls");
    }
}

#[test]
fn the_men_of_a_merged_batch_on_another_footing_are_not_halved() {
    let (source, without_calls) = (Source::uncertain(), "bcftools annotate -x FORMAT/GT");
    for options in ["", "-0", "--no-version"] {
        source.merge_batches("in.vcf", without_calls, options);
        assert_eq!(source.verdict("merged.bcf", "accept = ['filled-calls']"), "stopped: calls");
    }
    let waived = format!("{TO_ONE}; accept = ['calls']");
    assert_eq!(source.verdict("merged.bcf", &waived), "right: accepted calls");
    source.merge_batches("in.vcf", "bcftools +fixploidy -- -f 2", "");
    assert_eq!(source.verdict("merged.bcf", SEX), "set aside: ploidy, scale");
}

#[test]
fn other_samples_hds_in_a_bcf_from_plink2_is_not_used() {
    let source = Source::new(&[0.0, 0.0, 0.0, 0.125, 0.25]);
    source.export("bcf", "HDS-force");
    source.merge_batches("out.bcf", "cat", "--no-version");
    for name in ["out.bcf", "merged.bcf"] {
        assert_eq!(source.verdict(name, TO_ONE), "stopped: fields");
        let waived = format!("{TO_ONE}; accept = ['fields']");
        assert_eq!(source.verdict(name, &waived), "right: accepted fields");
    }
}

#[test]
fn haploid_probabilities_are_used_only_if_the_site_accepts_them() {
    // Every dosage is certain, or too uncertain for a call.
    let source = Source::new(&[0.0, 0.0, 0.25]);
    for format in ["bcf", "vcf"] {
        source.export(format, "GP");
        assert_eq!(source.verdict(&format!("out.{format}"), SEX), "set aside: haploid-gp");
    }
    source.folder.run("bcftools view -Ob <out.vcf >piped.bcf");
    for name in ["out.vcf", "piped.bcf"] {
        assert_eq!(
            source.verdict(name, "sex = 'sex.psam'; accept = ['haploid-gp']"),
            "right: accepted haploid-gp"
        );
    }
}

#[test]
fn an_empty_ds_of_plink2_that_became_0_is_not_used() {
    let source = Source::uncertain();
    for (field, twice) in [("DS", "stopped: calls"), ("DS-force", "right: accepted ploidy")] {
        source.export("bcf", field);
        source.folder.run(
            "bcftools view -o once.vcf out.bcf; bcftools view once.vcf | grep -v '^##source' >twice.vcf",
        );
        assert_eq!(source.verdict("once.vcf", AS_PLINK2_WRITES), "right: accepted ploidy");
        assert_eq!(source.verdict("twice.vcf", AS_PLINK2_WRITES), twice);
    }
}

#[test]
fn a_file_for_each_chromosome_or_sex_gives_what_one_file_does() {
    let source = Source::uncertain();
    let folder = &source.folder;
    folder.write("men", String::from_iter((0..PEOPLE).step_by(2).map(|it| format!("p{it}\n"))));
    folder.run(
        "for c in 1 Y MT; do bcftools view -t $c in.vcf >$c.vcf; done
         bcftools view -t X:1-200000 in.vcf >par.vcf; bcftools view -t X:200000- in.vcf >x.vcf
         bcftools view -S men x.vcf >men.vcf; bcftools view -S ^men x.vcf >women.vcf",
    );
    let verdict = |on_x: &[&str], declared| {
        let names = [&["1.vcf", "Y.vcf", "MT.vcf", "par.vcf"], on_x].concat();
        source.verdict_on_grch38(&names, declared)
    };
    assert_eq!(verdict(&["x.vcf"], SEX), "right");
    assert_eq!(verdict(&["men.vcf", "women.vcf"], ""), "set aside: undeclared sex");
    assert_eq!(verdict(&["men.vcf", "women.vcf"], "sex = 'ploidy'"), "right");
}
