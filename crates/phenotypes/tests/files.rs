//! Files that seem cut short or contradict each other are waited for, and sound edits are not.

use std::fs;
use std::io::Write;

use cofit_core::{Digest, format};
use cofit_phenotypes::{GenotypedSamples, PhenotypeFiles, find_table, values};
use flate2::write::GzEncoder;
use tempfile::TempDir;

const TABLE: &str = "p.tsv";
const RECODE: &str = "recode.txt";

struct Site {
    folder: TempDir,
    files: PhenotypeFiles,
    samples: Vec<String>,
    families: Vec<String>,
    withdrawn: Vec<bool>,
}

fn owned(texts: &[&str]) -> Vec<String> {
    texts.iter().map(|&text| text.into()).collect()
}

fn gzipped(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

fn files_in(folder: &std::path::Path) -> PhenotypeFiles {
    PhenotypeFiles::new(&folder.join(TABLE), folder, &folder.join("state"))
}

impl Site {
    /// Makes a site with the samples `a` and `b`, which has not yet read this phenotype file.
    fn new(text: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(TABLE), text).unwrap();
        let files = files_in(folder.path());
        let (samples, withdrawn) = (owned(&["a", "b"]), vec![false; 2]);
        Self { folder, files, samples, families: Vec::new(), withdrawn }
    }

    /// Returns the column `y`, or the reason why the site waits or a scan fails.
    fn y(&self) -> String {
        let Self { samples, families, .. } = self;
        let digest = Digest::of("test", &(samples, families));
        let table =
            self.files.read(GenotypedSamples { digest, samples, families }, &self.withdrawn);
        let y = table.and_then(|table| values(&table, samples, "y"));
        y.map_or_else(|error| error.to_string(), |y| format!("{y:?}"))
    }

    /// Writes a file, and checks that [`Self::y`] then contains `expected`.
    #[track_caller]
    fn expect(&self, name: &str, contents: impl AsRef<[u8]>, expected: &str) {
        fs::write(self.folder.path().join(name), contents).unwrap();
        let found = self.y();
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn an_open_end_is_a_cut_only_where_the_earlier_file_suggests_it() {
    let (ended, open) = ("IID,y\na,1\nb,2.5\n", "IID,y\na,1\nb,2.5");
    for (before, now, expected) in [
        (ended, "IID,y\na,1\nb,2.", "seems to be cut"),
        (ended, "IID,y\na,1\nb,", "seems to be cut"),
        (ended, "IID,y\na,1\nb,1234", "seems to be cut"),
        (ended, "IID,y\na,1\nb,172", "seems to be cut"),
        (ended, "IID,y\nb,2.5\na,1", "seems to be cut"),
        (open, "IID,y\na,7\nb,2", "seems to be cut"),
        (ended, "IID,y\na,7\nb,2.5", "[7.0, 2.5]"),
        (ended, "IID,y\na,1\nb,NA", "[1.0, NaN]"),
        (ended, "IID,y\na,1\nb,2\nungenotyped,3", "[1.0, 2.0]"),
        (open, "IID,y\nb,2.5\na,1", "[1.0, 2.5]"),
        (open, "IID,y\na,1\nb,2\n", "[1.0, 2.0]"),
    ] {
        let site = Site::new(before);
        site.expect(TABLE, before, "[1.0, 2.5]");
        site.expect(TABLE, now, expected);
        site.files.confirm().unwrap();
        assert!(site.y().starts_with('[') && site.y().starts_with('['));
        site.expect(TABLE, ended, "[1.0, 2.5]");
        site.expect(TABLE, gzipped("IID,y\na,1\nb,2"), "[1.0, 2.0]");
    }
}

#[test]
fn an_open_end_is_a_cut_in_a_first_file_if_no_other_cell_is_written_like_it() {
    let file = |others: [&str; 2], last: &str| {
        let lines = String::from_iter((0..40).map(|at| format!("p{at},{}\n", others[at % 2])));
        format!("IID,y\na,NA\n{lines}b,{last}")
    };
    for (others, last, expected) in [
        (["168.0", "181.5"], "17", "seems to be cut"),
        (["168.0", "181.5"], "172.", "seems to be cut"),
        (["168.0", "181.5"], "", "seems to be cut"),
        (["168", "181.5"], "1", "seems to be cut"),
        (["0.25", "1.75"], "-0.2", "seems to be cut"),
        (["female", "male"], "fem", "seems to be cut"),
        (["168.0", "181.5"], "17\n", "[NaN, 17.0]"),
        (["168.0", "181.5"], "172.5", "[NaN, 172.5]"),
        (["168.0", "181.5"], "98.5", "[NaN, 98.5]"),
        (["168", "181.5"], "172", "[NaN, 172.0]"),
        (["0.25", "1.75"], "-0.25", "[NaN, -0.25]"),
        (["68", "115"], "11", "seems to be cut"),
        (["68", "115"], "66", "[NaN, 66.0]"),
        (["12", "115"], "11", "[NaN, 11.0]"),
        (["0", "1"], "1", "[NaN, 1.0]"),
    ] {
        let (first, later) = (Site::new(""), Site::new(""));
        later.expect(TABLE, "IID,y\nb,2\na,1", "[1.0, 2.0]");
        for site in [first, later] {
            site.expect(TABLE, file(others, last), expected);
            site.files.confirm().unwrap();
            assert!(!site.y().contains("cut"));
            let edited = file(others, last).replace("a,NA", "new,NA\na,NA");
            fs::write(site.folder.path().join(TABLE), edited).unwrap();
            assert!(!site.y().contains("cut"));
        }
    }
}

#[test]
fn lost_lines_are_noticed_whatever_a_new_import_does_to_the_samples() {
    for samples in [["a", "c"], ["c_c", "a_a"], ["a", "f\tb"]] {
        let mut site = Site::new("FID IID y\nf a 1\nf b 2\nf c 3\n");
        assert_eq!(site.y(), "[1.0, 2.0]");
        site.samples = owned(&samples);
        site.expect(TABLE, "FID IID y\nf a 1\n", "lost rows");
        site.samples = owned(&["a", "new"]);
        assert_eq!(site.y(), "[1.0, NaN]");
    }
}

#[test]
fn the_record_of_earlier_releases_is_still_obeyed() {
    let mut site = Site::new("");
    site.families = owned(&["f", "f"]);
    let earlier = (Digest::of("cofit samples", &site.samples), vec![vec![true; 2]], false);
    let mut bytes = format::encode(1, &earlier);
    bytes.extend(Digest::of_bytes("cofit remembered inputs", &bytes).0);
    fs::create_dir(site.folder.path().join("inputs")).unwrap();
    fs::write(site.folder.path().join("inputs/listed"), bytes).unwrap();
    site.expect(TABLE, "FID IID y\nf a 1\n", "lost rows");
    site.expect(TABLE, "FID IID y\nf a 1\ng b 2", "[1.0, NaN]");
}

#[test]
fn a_damaged_record_is_mended_and_never_lets_a_cut_file_pass() {
    const WHOLE: &str = "IID y\na 1\nb 2\n";
    let (mut site, copies) = (Site::new(""), ["inputs/listed", "state/inputs/listed"]);
    let damage = |site: &Site, copy| fs::write(site.folder.path().join(copy), "rot").unwrap();
    site.expect(TABLE, WHOLE, "[1.0, 2.0]");
    copies.iter().for_each(|copy| damage(&site, copy));
    site.files.mend_record().unwrap();
    for copy in &copies {
        damage(&site, copy);
        site.files = files_in(site.folder.path());
        site.expect(TABLE, "IID y\na 1\n", "lost rows");
        site.expect(TABLE, WHOLE, "[1.0, 2.0]");
    }
    copies.iter().for_each(|copy| damage(&site, copy));
    site.files = files_in(site.folder.path());
    site.expect(TABLE, WHOLE, "cannot read its record");
}

#[test]
fn a_replacement_may_go_once_its_code_has_gone() {
    let site = Site::new("IID y\na -1\nb 2\n");
    site.expect(RECODE, "y -1=NA 2=25", "[NaN, 25.0]");
    for cut in ["", "y -1=NA", "y -1=NA 2=2"] {
        site.expect(RECODE, cut, "lost a code");
    }
    site.expect(RECODE, "y 2=2 -1=NA\n", "[NaN, 2.0]");
    site.expect(TABLE, "IID y\na NA\nb 3\n", "[NaN, 3.0]");
    site.expect(RECODE, "", "[NaN, 3.0]");
}

#[test]
fn punctuation_between_replacements_never_becomes_a_label() {
    let site = Site::new("IID y\na -1\nb >=2\n");
    for line in ["y -1=NA, -3=NA\n", "y -1=NA,-3=NA\n", "y -1=NA;\n", "y -1==NA\n"] {
        site.expect(RECODE, line, "Put only spaces between them");
    }
    site.expect(RECODE, "\"y\" -1=NA \">=2\"=2 7=\"a, b\"\n", "[NaN, 2.0]");
}

#[test]
fn a_replacement_for_an_absent_column_must_be_confirmed_once() {
    let site = Site::new("IID y\na -1\nb 2\n");
    site.expect(RECODE, "# codes\nY -1=NA\n", "line 2 of the recode.txt");
    site.expect(RECODE, "y -1=NA\nelsewhere 1=0\n", "line 2 of the recode.txt");
    site.files.confirm().unwrap();
    assert_eq!(site.y(), "[NaN, 2.0]");
    site.expect(TABLE, "IID y\na -1\nb 3\n", "[NaN, 3.0]");
    site.expect(TABLE, "IID Y\na -1\nb 3\n", "line 1 of the recode.txt");
}

#[test]
fn two_files_of_one_name_must_hold_the_same_table() {
    let site = Site::new("IID x\na 1\nb 2\n");
    site.expect("covariates.tsv", "IID\ty\na\t1\nb\tNA\n", "[1.0, NaN]");
    site.expect("covariates.csv.gz", gzipped("IID,y\na,1.0\nb,\n"), "[1.0, NaN]");
    assert!(find_table(site.folder.path(), "covariates").is_ok());
    site.expect("covariates.csv", "IID,y\na,1\nb,2\n", "differs from covariates.tsv");
    assert!(find_table(site.folder.path(), "covariates").is_err());
}

#[test]
fn only_the_line_of_somebody_who_may_be_analysed_can_fail_a_scan() {
    let mut site = Site::new("IID y\na withdrawn\nb 2\ndeleted withdrawn\n");
    assert!(site.y().contains("line 2, column y"));
    site.withdrawn[0] = true;
    assert_eq!(site.y(), "[NaN, 2.0]");
}
