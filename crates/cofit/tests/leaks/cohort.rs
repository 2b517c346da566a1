//! Generates six sites of different sizes. Their ids and measurements have enough digits that a
//! match in the recording cannot be chance.

use std::fmt::Write;
use std::path::Path;

use cofit_core::Digest;

pub(crate) const SITES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const VARIANTS: usize = 3100;

pub(crate) fn people(site: &str) -> std::ops::Range<usize> {
    0..200 + 30 * SITES.iter().position(|&other| other == site).unwrap()
}

fn uniform(what: &str, site: &str, person: usize, variant: usize) -> f64 {
    let bytes = Digest::of(what, &(site, person, variant)).0;
    u64::from_le_bytes(bytes.as_chunks().0[0]) as f64 / 2f64.powi(64)
}

pub(crate) fn sample_id(site: &str, person: usize) -> String {
    format!("person-{:.10}", Digest::of("id", &(site, person)))
}

/// Returns a participant's age, weight and height, as the phenotype file has them.
pub(crate) fn measurements(site: &str, person: usize) -> [String; 3] {
    ["age", "weight", "height"]
        .map(|column| format!("{:.9}", 40.0 + 50.0 * uniform(column, site, person, 0)))
}

pub(crate) fn phenotypes(site: &str) -> String {
    let mut text = "IID\tage\tweight\theight\tdisease\n".to_owned();
    for person in people(site) {
        let (id, measured) = (sample_id(site, person), measurements(site, person).join("\t"));
        let disease = u8::from(uniform("disease", site, person, 0) < 0.3);
        writeln!(text, "{id}\t{measured}\t{disease}").unwrap();
    }
    text
}

/// Returns a dosage as VCF text. Variant 0 is a singleton, variant 1 has one carrier at each site,
/// variant 2 is rare in one privacy group, and the others are common.
fn dosage(site: &str, person: usize, variant: usize) -> String {
    let draw = uniform("dosage", site, person, variant);
    match (variant, site) {
        (0, "a") | (1, _) | (2, "d") => u8::from(person == 0).to_string(),
        (0, _) | (2, "e" | "f") => "0".into(),
        _ if draw < 0.001 => ".".into(),
        _ => format!("{:.2}", 2.0 * draw.powi(3)),
    }
}

pub(crate) fn write(data: &Path) {
    for site in SITES {
        let mut vcf = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT"
            .to_owned();
        people(site).for_each(|person| write!(vcf, "\t{}", sample_id(site, person)).unwrap());
        for variant in 0..VARIANTS {
            write!(vcf, "\n1\t{}\t.\tA\tG\t.\t.\t.\tDS", variant + 1).unwrap();
            people(site)
                .for_each(|person| write!(vcf, "\t{}", dosage(site, person, variant)).unwrap());
        }
        let folder = data.join("sites").join(site);
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("genotypes.vcf.gz"), vcf + "\n").unwrap();
        std::fs::write(folder.join("phenotypes.tsv"), phenotypes(site)).unwrap();
    }
}
