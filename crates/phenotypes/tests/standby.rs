//! A site's two gateways judge its files and its withdrawals alike.

use std::fs;
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use cofit_phenotypes::{GenotypedSamples, PhenotypeFiles, Reader, WithdrawalCopy, WithdrawalList};
use tempfile::TempDir;

const KEY: Digest = Digest([1; 32]);
const WHOLE: &str = "IID,y\nperson-a,9\nperson-b,2.5\n";
const RECODE: &str = "y 8=NA 9=NA\n";

struct Gateway {
    folder: PathBuf,
    files: PhenotypeFiles,
    list: WithdrawalList,
}

impl Gateway {
    fn new(site: &Path, name: &str, reader: Reader) -> Self {
        let (table, folder) = (site.join("p.csv"), site.join(name));
        let files = PhenotypeFiles::new(&table, &folder, &folder.join("state"));
        let list = WithdrawalList::new(None, &table, &folder, &folder.join("state"));
        Self { folder, files: files.read_by(reader, KEY), list: list.shared(KEY) }
    }

    fn accepts(&self, withdrawn: [bool; 2]) -> bool {
        with_cohort(|cohort| self.files.read(cohort, &withdrawn).is_ok())
    }

    /// Does what the ledger does with the decisions of the `other` gateway.
    fn follow(&self, other: &Self) {
        fs::create_dir_all(self.folder.join("inputs")).unwrap();
        for name in ["inputs/accepted-files", "inputs/settled-entries"] {
            if let Ok(bytes) = fs::read(other.folder.join(name)) {
                assert!(!bytes.windows(6).any(|word| word == b"person"), "{name} has an id");
                fs::write(self.folder.join(name), bytes).unwrap();
            }
        }
    }

    /// Takes over, and returns who is left out, or `None` if the site waits.
    fn serve(&self, copy: &mut WithdrawalCopy, was_away: bool) -> Option<Vec<bool>> {
        self.list.restore(copy, was_away).unwrap();
        let withdrawn = with_cohort(|cohort| self.list.read(cohort));
        self.list.lacking_in(copy).into_iter().for_each(|part| copy.merge(part));
        withdrawn.ok().map(|withdrawn| withdrawn.flags.clone())
    }
}

fn with_cohort<T>(read: impl FnOnce(GenotypedSamples) -> T) -> T {
    let samples = ["person-a", "person-b"].map(String::from);
    read(GenotypedSamples { digest: Digest::default(), samples: &samples, families: &[] })
}

struct Site {
    folder: TempDir,
    primary: Gateway,
    standby: Gateway,
}

impl Site {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let primary = Gateway::new(folder.path(), "primary", Reader::Primary);
        let standby = Gateway::new(folder.path(), "standby", Reader::Standby);
        let site = Self { folder, primary, standby };
        site.write("p.csv", WHOLE);
        site.write("recode.txt", RECODE);
        site
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    /// Edits the withdrawal list, at a later change time than before, and has these gateways read it.
    fn list(&self, text: &str, readers: &[&Gateway]) {
        use std::os::unix::fs::MetadataExt;
        let path = self.folder.path().join("withdrawn.txt");
        let time = || path.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()));
        let before = time();
        while time() == before {
            self.write("withdrawn.txt", text);
        }
        readers.iter().for_each(|gateway| _ = gateway.list.refresh().unwrap());
    }
}

#[test]
fn a_standby_accepts_sound_edits_and_nothing_that_lacks_what_its_primary_accepted() {
    for (name, text, is_whole) in [
        ("p.csv", WHOLE, true),
        ("p.csv", "IID,y,x\nperson-b,3,1\nperson-a,9,1\nperson-c,4,1\n", true),
        ("recode.txt", "y 7=NA 8=NA 9=NA\n", true),
        ("p.csv", "IID,y\nperson-a,9\n", false),
        ("p.csv", "IID,y\nperson-a,9\nperson-c,4\n", false),
        ("p.csv", "IID,y\nperson-a,9\nperson-b,2", false),
        ("recode.txt", "y 8=NA\n", false),
        ("recode.txt", "y 8=NA 9=NA\nz 1=0\n", false),
    ] {
        let site = Site::new();
        assert!(!site.standby.accepts([false; 2]), "it knows nothing of the files");
        assert!(site.primary.accepts([false; 2]));
        site.standby.follow(&site.primary);
        site.write(name, text);
        assert_eq!(site.standby.accepts([false; 2]), is_whole, "{text}");
        site.standby.files.confirm().unwrap();
        assert!(site.standby.accepts([false; 2]));
        site.primary.follow(&site.standby);
        assert!(site.primary.accepts([false; 2]), "{text}");
    }
}

#[test]
fn both_gateways_judge_a_last_line_without_a_break_alike() {
    for (text, is_whole) in [
        ("IID,y,x\nperson-a,9,1\nperson-b,2.5,1", true),
        ("IID,y\nperson-b,2.5\nperson-a,9", true),
        ("IID,y\nperson-a,9\nperson-b,2.75", true),
        ("IID,y\nperson-a,9\nperson-b,2", false),
    ] {
        let site = Site::new();
        site.write("p.csv", WHOLE.trim_end());
        assert!(site.primary.accepts([false; 2]));
        site.standby.follow(&site.primary);
        site.write("p.csv", text);
        assert_eq!(site.standby.accepts([false; 2]), is_whole, "{text}");
        assert_eq!(site.primary.accepts([false; 2]), is_whole, "{text}");
    }
}

#[test]
fn a_decision_to_forget_covers_a_listing_from_before_the_pairing() {
    let (site, copy) = (Site::new(), &mut WithdrawalCopy::default());
    let Site { primary, standby, .. } = &site;
    let (table, folder) = (site.folder.path().join("p.csv"), &primary.folder);
    let list = WithdrawalList::new(None, &table, folder, &folder.join("state"));
    let alone = Gateway { list, ..Gateway::new(site.folder.path(), "primary", Reader::Only) };
    site.list("person-a\n", &[]);
    assert_eq!(alone.serve(copy, false), Some(vec![true, false]));
    site.list("", &[&alone, primary]);
    assert_eq!(standby.serve(copy, true), Some(vec![true, false]));
    standby.list.forget("person-a").unwrap();
    assert_eq!(standby.serve(copy, false), Some(vec![false; 2]));
    primary.follow(standby);
    assert_eq!(primary.serve(copy, true), Some(vec![false; 2]));
}

#[test]
fn a_gateways_own_record_gives_way_to_what_the_other_has_accepted_since() {
    let site = Site::new();
    assert!(site.primary.accepts([false; 2]));
    site.standby.follow(&site.primary);
    site.write("covariates.csv", "IID,x\nperson-a,1\nperson-b,2\n");
    assert!(site.standby.accepts([false; 2]));
    site.primary.follow(&site.standby);
    site.write("covariates.csv", "IID,x\nperson-a,1\n");
    assert!(!site.primary.accepts([false; 2]));
    fs::remove_file(site.folder.path().join("covariates.csv")).unwrap();
    assert!(!site.primary.accepts([false; 2]));
    site.write("covariates.csv", "IID,x\nperson-a,1\n");
    assert!(site.primary.accepts([false, true]), "somebody who has withdrawn needs no line");
}

#[test]
fn a_new_primary_describes_the_files_that_it_accepted_alone() {
    let site = Site::new();
    assert!(Gateway::new(site.folder.path(), "primary", Reader::Only).accepts([false; 2]));
    site.write("p.csv", "IID,y\nperson-a,9\n");
    site.primary.files.describe_earlier_files().unwrap();
    site.standby.follow(&site.primary);
    assert!(!site.standby.accepts([false; 2]));
    site.write("p.csv", WHOLE);
    assert!(site.standby.accepts([false; 2]));
}

#[test]
fn a_decision_to_forget_covers_the_standbys_earlier_listing_and_no_later_one() {
    for (was_published, is_listed_again) in [(true, false), (false, false), (true, true)] {
        let (site, copy) = (Site::new(), &mut WithdrawalCopy::default());
        let Site { primary, standby, .. } = &site;
        site.list("person-a\n", &[primary, standby]);
        if was_published {
            assert_eq!(primary.serve(copy, false), Some(vec![true, false]));
        }
        site.list("", &[primary, standby]);
        primary.list.forget("person-a").unwrap();
        assert_eq!(primary.serve(copy, false), Some(vec![false; 2]));
        if is_listed_again {
            site.list("person-a\n", &[standby]);
            site.list("", &[standby]);
        }
        for _ in 0..2 {
            standby.follow(primary);
            assert_eq!(standby.serve(copy, true), Some(vec![is_listed_again, false]));
            primary.follow(standby);
            assert_eq!(primary.serve(copy, true), Some(vec![is_listed_again, false]));
        }
    }
}

#[test]
fn a_confirmed_entry_is_confirmed_at_the_standby() {
    let (site, copy) = (Site::new(), &mut WithdrawalCopy::default());
    site.list("person-z\n", &[&site.primary, &site.standby]);
    assert_eq!(site.primary.serve(copy, false), None);
    site.primary.list.confirm("person-z").unwrap();
    assert_eq!(site.primary.serve(copy, false), Some(vec![false; 2]));
    site.standby.follow(&site.primary);
    assert_eq!(site.standby.serve(copy, true), Some(vec![false; 2]));
}

/// A known issue.
#[test]
#[should_panic(expected = "it takes the file for whole")]
fn a_single_gateway_with_empty_disks_refuses_a_half_copied_file() {
    let site = Site::new();
    let before = Gateway::new(site.folder.path(), "old", Reader::Only);
    assert!(before.accepts([false; 2]));
    site.write("p.csv", "IID,y\nperson-a,9\n");
    let after = Gateway::new(site.folder.path(), "new", Reader::Only);
    after.follow(&before);
    assert!(!after.accepts([false; 2]), "it takes the file for whole");
}
