//! Test data and assertions that the other modules share.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use cofit_genotypes::{Dosages, GenotypeFile, Import, Store, Variant, VariantList};
use tempfile::TempDir;

/// One variant's dosages, `None` where missing.
pub(crate) type Row = Vec<Option<f64>>;

pub(crate) fn row_of(dosages: &Dosages) -> Row {
    let mut values = Vec::new();
    dosages.to_f64(&mut values);
    values.into_iter().map(|value| Some(value).filter(|value| !value.is_nan())).collect()
}

pub(crate) fn map_rows(rows: &[Row], map: impl Fn(f64) -> f64) -> Vec<Row> {
    rows.iter().map(|row| row.iter().map(|value| value.map(&map)).collect()).collect()
}

#[track_caller]
pub(crate) fn assert_same(got: &[Row], expected: &[Row], what: &str) {
    assert_eq!(got.len(), expected.len(), "{what}: number of variants");
    for (variant, (got, expected)) in got.iter().zip(expected).enumerate() {
        assert_eq!(got.len(), expected.len(), "{what}: number of samples");
        let wrong = got.iter().zip(expected).enumerate().find(|(_, (a, b))| a != b);
        assert_eq!(wrong, None, "{what}: variant {variant}");
    }
}

pub(crate) fn rows_of_file(file: &GenotypeFile) -> Vec<Row> {
    let mut rows = Vec::new();
    file.for_each(|_, dosages| rows.push(row_of(dosages))).unwrap();
    rows
}

pub(crate) fn rows_of_store(store: &Store) -> Vec<Row> {
    let (mut rows, mut dosages) = (Vec::new(), Dosages::default());
    for &(number, _) in &store.inventory().chunks {
        let variants: Vec<u32> = store.inventory().variants_of(number).collect();
        let chunk = store.read(number, &variants).unwrap();
        for variant in variants {
            chunk.decode(variant, &mut dosages).unwrap();
            rows.push(row_of(&dosages));
        }
    }
    rows
}

pub(crate) fn import<'a>(
    files: &'a [PathBuf],
    list: &'a VariantList,
    store: &'a Path,
) -> Import<'a> {
    Import { threads: 2, ..Import::new(files, list, store) }
}

pub(crate) struct Folder(TempDir);

impl Folder {
    pub(crate) fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub(crate) fn write(&self, name: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
        std::fs::write(self.path(name), bytes).unwrap();
        self.path(name)
    }

    pub(crate) fn read(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.path(name)).unwrap()
    }

    /// Runs a shell command in the folder.
    pub(crate) fn run(&self, command: &str) {
        let output =
            Command::new("sh").args(["-ec", command]).current_dir(&self.0).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "`{command}` failed (./test.sh installs it): {said}");
    }

    pub(crate) fn plink2(&self, arguments: &str) {
        self.run(&format!("plink2 --threads 1 --memory 640 {arguments}"));
    }

    /// Imports a file, and returns the store's dosages in the list's order and orientation.
    pub(crate) fn imported(&self, name: &str, list: &VariantList) -> Vec<Row> {
        import(&[self.path(name)], list, &self.path("store")).run().unwrap();
        rows_of_store(&Store::open(&self.path("store")).unwrap())
    }

    pub(crate) fn list(&self, name: &str) -> VariantList {
        VariantList::of_files(&[self.path(name)]).unwrap()
    }
}

pub(crate) fn vcf_header(samples: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    let ids: String = samples.into_iter().map(|id| format!("\t{id}")).collect();
    format!(
        "##fileformat=VCFv4.2\n##contig=<ID=1>\n##contig=<ID=2>\n##contig=<ID=X>\n\
         ##INFO=<ID=R2,Number=1,Type=Float,Description=\"A decoy: ,IDX=1,\">\n\
         ##FORMAT=<ID=GT,Number=1,Type=String,Description=\"\">\n\
         ##FORMAT=<ID=DP,Number=1,Type=Integer,Description=\"\">\n\
         ##FORMAT=<ID=DS,Number=A,Type=Float,Description=\"\">\n\
         ##FORMAT=<ID=HDS,Number=2,Type=Float,Description=\"\">\n\
         #CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT{ids}\n"
    )
}

/// A VCF from lines of `CHROM POS REF ALT FORMAT samples...`, separated by spaces.
pub(crate) fn small_vcf(samples: &str, records: &[&str]) -> String {
    let mut text = vcf_header(samples.split(' '));
    for record in records {
        let f: Vec<&str> = record.split(' ').collect();
        writeln!(text, "{}\t{}\t.\t{}\t{}\t.\t.\t.\t{}", f[0], f[1], f[2], f[3], f[4..].join("\t"))
            .unwrap();
    }
    text
}

pub(crate) struct Random(pub u64);

impl Random {
    pub(crate) fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % bound
    }

    /// Returns `true` with a probability of `per_mille` in a thousand.
    pub(crate) fn chance(&mut self, per_mille: usize) -> bool {
        self.below(1000) < per_mille
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }
}

/// A VCF with GT, DS and HDS, whose variants lead plink2 to every kind of record.
pub(crate) struct Cohort {
    pub vcf: String,
    pub calls: Vec<Row>,
    pub dosages: Vec<Row>,
}

impl Cohort {
    pub(crate) fn new(samples: usize, variants: usize) -> Self {
        let mut random = Random(samples as u64);
        let vcf = vcf_header((0..samples).map(|sample| format!("p{sample}")));
        let mut cohort = Self { vcf, calls: Vec::new(), dosages: Vec::new() };
        let mut genotypes: Vec<Option<[usize; 2]>> = vec![None; samples];
        for variant in 0..variants {
            // Some variants nearly repeat the one before, or its opposite.
            let (redrawn, flip) = random.pick(&[(1000, 0), (1000, 0), (10, 0), (10, 1)]);
            let (frequency, missing) =
                (random.pick(&[0, 5, 100, 500, 900, 995]), random.pick(&[0, 0, 10, 500, 990]));
            for genotype in &mut genotypes {
                *genotype = genotype.map(|alleles| alleles.map(|allele| allele ^ flip));
                if random.chance(redrawn) {
                    let alleles = [(); 2].map(|()| usize::from(random.chance(frequency)));
                    *genotype = Some(alleles).filter(|_| !random.chance(missing));
                }
            }
            write!(cohort.vcf, "1\t{}\tv{variant}\tA\tC\t.\t.\t.\tGT:DS:HDS", 100 + variant)
                .unwrap();
            cohort.push_samples(&genotypes, &mut random);
        }
        cohort
    }

    fn push_samples(&mut self, genotypes: &[Option<[usize; 2]>], random: &mut Random) {
        let (phased, uncertain) = (random.pick(&[0, 500, 1000]), random.pick(&[0, 10, 300, 1000]));
        let mut dosages = Vec::new();
        for genotype in genotypes {
            let Some([left, right]) = *genotype else {
                self.vcf.push_str("\t./.:.:.");
                dosages.push(None);
                continue;
            };
            let blurred = random.chance(uncertain);
            let [a, b] = [left, right].map(|allele| {
                (1000 * allele).abs_diff(if blurred { 1 + random.below(40) } else { 0 }) as f64
            });
            let (mark, dosage) = (if random.chance(phased) { '|' } else { '/' }, (a + b) / 1000.0);
            write!(self.vcf, "\t{left}{mark}{right}:{dosage}:{},{}", a / 1000.0, b / 1000.0)
                .unwrap();
            dosages.push(Some(dosage));
        }
        self.vcf.push('\n');
        self.dosages.push(dosages);
        self.calls.push(genotypes.iter().map(|g| g.map(|[a, b]| (a + b) as f64)).collect());
    }
}

/// From lines of `CHROM POS ID REF ALT`.
pub(crate) fn list_of(lines: &[&str]) -> VariantList {
    let variants = lines.iter().map(|line| {
        let f: Vec<&str> = line.split(' ').collect();
        Variant {
            chromosome: f[0],
            position: f[1].parse().unwrap(),
            id: f[2],
            reference: f[3],
            alternate: f[4],
        }
    });
    variants.collect()
}

/// From lines of dosages, with `.` for missing.
pub(crate) fn rows(lines: &[&str]) -> Vec<Row> {
    lines.iter().map(|line| line.split(' ').map(|value| value.parse().ok()).collect()).collect()
}

#[track_caller]
pub(crate) fn assert_says(error: impl ToString, phrases: &[&str]) {
    let message = error.to_string();
    assert!(
        phrases.iter().all(|phrase| message.contains(phrase)),
        "expected {phrases:?} in: {message}"
    );
}
