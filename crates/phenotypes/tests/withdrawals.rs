//! A withdrawal list fails closed, and forgets nothing without the operator's word.

use std::fs;
use std::path::PathBuf;

use cofit_core::Digest;
use cofit_core::format::Stored;
use cofit_phenotypes::{GenotypedSamples, WithdrawalCopy, WithdrawalList};
use tempfile::TempDir;

const SAMPLES: [&str; 7] = ["a", "f\t1", "g\t1", "h_b", "0600", "a21", "a214"];

struct Site {
    folder: TempDir,
    list: WithdrawalList,
}

impl Site {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { list: Self::open(&folder), folder }
    }

    fn open(folder: &TempDir) -> WithdrawalList {
        let [table, history, state] =
            ["data/p.tsv", "history", "state"].map(|n| folder.path().join(n));
        fs::create_dir_all(folder.path().join("data")).unwrap();
        WithdrawalList::new(None, &table, &history, &state)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Writes the list, and returns who is left out and whether there is a warning. Returns `None` if
    /// the site waits.
    fn write(&self, text: &str) -> Option<(Vec<usize>, bool)> {
        fs::write(self.path("data/withdrawn.txt"), text).unwrap();
        self.read(&SAMPLES, &[])
    }

    fn read(&self, samples: &[&str], families: &[&str]) -> Option<(Vec<usize>, bool)> {
        let owned = |ids: &[&str]| Vec::from_iter(ids.iter().map(|&id| id.to_owned()));
        let digest = Digest::of("test", &(samples, families));
        let cohort =
            GenotypedSamples { digest, samples: &owned(samples), families: &owned(families) };
        let withdrawn = self.list.read(cohort).ok()?;
        let flagged = (0..samples.len()).filter(|&sample| withdrawn.flags[sample]);
        Some((flagged.collect(), withdrawn.warning.is_some()))
    }
}

#[test]
fn an_entry_leaves_out_everybody_whom_it_could_mean() {
    for (text, samples, has_warning) in [
        ("IID\n a # by letter\n", &[0][..], false),
        ("0 a\ng,1\n", &[0, 2], false),
        ("h b\n600\na (M\u{fc}ller)", &[0, 3, 4], false),
        ("g 1 2027-01-05\ng_1\na_a", &[0, 2], false),
        ("FID,IID,DATE\n,,\n- a214 # a214 wrote\n# no others", &[6], false),
        ("family7\ta21\na7 a214\nfamily8,a", &[0, 5, 6], false),
        ("a (by letter of 2027-01-01)", &[0], false),
        ("1", &[1, 2], true),
        ("a21 a214", &[5, 6], true),
        ("a,a21,a214", &[0, 5, 6], true),
        ("g 1 a21", &[2, 5], true),
    ] {
        assert_eq!(Site::new().write(text), Some((samples.into(), has_warning)), "{text}");
    }
}

#[test]
fn the_site_waits_for_an_unknown_id_until_it_is_corrected_or_confirmed() {
    for text in [
        "A",
        "other 1",
        "a21a214",
        "a21 a2l4",
        "a a21 a2l4",
        "a2l4 a21 a",
        "a, a21/a214",
        "g 1 (a21)",
        "a (note)/A21",
        "a (by phone), A21 (by letter)",
        "a (by phone, A21",
    ] {
        let site = Site::new();
        assert_eq!(site.write(text), None, "{text}");
        site.list.confirm(text).unwrap();
        assert!(site.write(text).is_some(), "{text}");
        assert_eq!(site.write(&format!("{text}\nanother")), None, "{text}");
        assert_eq!(site.write(""), None, "{text}");
        site.list.forget("another").unwrap();
        assert!(site.write(&format!("{text}\n")).is_some(), "{text}");
    }
    let site = Site::new();
    fs::write(site.path("data/withdrawn.txt"), "x b\n").unwrap();
    assert_eq!(site.read(&["a", "b"], &["f", "g"]), None, "b is not in the family x");
}

#[test]
fn the_site_waits_while_discarded_text_has_the_id_of_somebody_who_is_analysed() {
    for text in [
        "a a 2026-01-02a214",
        "FID IID DATEa214 a214 2026-01-02",
        "FID,IID,DATEa214",
        "a # by lettera214",
        "# M\u{fc}llera214 (by phone)",
        "a (by letter) # and a214.",
        "0 a (ticket #12)a214",
        "#7 a214",
    ] {
        let site = Site::new();
        assert_eq!(site.write(&format!("{text}\n")), None, "{text}");
        assert_eq!(site.write(""), None, "{text}");
        assert_eq!(site.write("a\na214\n"), Some((vec![0, 6], false)), "{text}");

        let site = Site::listing(text);
        site.list.confirm(text).unwrap();
        assert_eq!(site.write(&format!("a\n{text}\n")), Some((vec![0], false)), "{text}");
    }
}

#[test]
fn an_fid_that_the_genotypes_cannot_confirm_may_be_a_mistyped_id() {
    for text in ["A21, a214", "A21 a214", "a12;a214"] {
        let site = Site::new();
        assert_eq!(site.write(text), None, "{text}");
        site.list.confirm(text).unwrap();
        assert_eq!(site.write(text), Some((vec![6], false)), "{text}");
    }
}

#[test]
fn a_word_that_is_written_like_an_id_and_names_nobody_is_in_doubt() {
    let read = |text: &str| {
        let site = Site::new();
        fs::write(site.path("data/withdrawn.txt"), format!("{text}\n")).unwrap();
        site.read(&["BB123456", "BB654321"], &[]).map(|(left_out, _)| left_out)
    };
    for word in ["BB123457", "bb123456", "B123456", "BB12345", "BN123456", "B1B23456", "BB1234566"]
    {
        for text in [
            format!("{word} BB654321"),
            format!("{word}\tBB654321"),
            format!("0 BB654321 {word}"),
            format!("BB654321 # and {word}"),
            format!("# {word}"),
            format!("FID IID {word}"),
        ] {
            assert_eq!(read(&text), None, "{text}");
        }
    }
    assert_eq!(read("# Withdrawals of 2026bb123456"), None);
    assert_eq!(read("BB654321 # by letterBB123457"), None);
    for text in [
        "# Withdrawals of 2026\nBB654321",
        "FAMILY17 BB654321",
        "BB654321 BB654321 2026-05-04",
        "BB654321 (ticket BB000001)",
    ] {
        assert_eq!(read(text), Some(vec![1]), "{text}");
    }
}

#[test]
fn an_id_with_two_wrong_letters_is_in_doubt_beside_another() {
    for (text, is_clear) in [
        ("NN123456 BB654321", false),
        ("# also NN123456\nBB654321", false),
        ("FA654321 BB654321", true),
        ("FA000007 BB654321", true),
    ] {
        let site = Site::new();
        fs::write(site.path("data/withdrawn.txt"), format!("{text}\n")).unwrap();
        assert_eq!(site.read(&["BB123456", "BB654321"], &[]).is_some(), is_clear, "{text}");
    }
}

#[test]
fn a_family_cohorts_entries_and_a_date_are_in_no_doubt() {
    const IDS: [&str; 3] = ["3000041", "3000042", "3000051"];
    let families = |one: &str, other: &str| {
        format!("FID,IID,y\n{one},3000041,1\n{one},3000042,2\n{other},3000051,3\n")
    };
    for (table, text, is_clear) in [
        (String::new(), "300004\t3000041", true),
        (String::new(), "# exported 20270110\n3000041", true),
        (String::new(), "# exported 30000511\n3000041", false),
        (families("F700001", "F700002"), "F700001 3000041", true),
        (families("7000001", "7000002"), "7000001 3000041", true),
        (families("7000001", "7000002"), "7000002 3000041", false),
        (families("7000001", "7000002"), "3000052 3000041", false),
        ("FID,IID,y\n7000001,3000042,2\n".into(), "7000001 3000041", true),
        ("FID,IID,y\n700002,3000051,3\n".into(), "700001 3000041", true),
        ("FID,IID,y\n7000002,3000051,3\n".into(), "3000052 3000041", false),
        ("FID,IID,y\n3000052,3000052,3\n".into(), "3000052 3000041", false),
    ] {
        let mut site = Site::new();
        fs::write(site.path("data/withdrawn.txt"), format!("{text}\n")).unwrap();
        let expected = is_clear.then_some((vec![0], false));
        site.read(&IDS, &[]);
        fs::write(site.path("data/p.tsv"), table).unwrap();
        assert_eq!(site.read(&IDS, &[]), expected, "{text}");
        fs::remove_file(site.path("data/p.tsv")).unwrap();
        site.list = Site::open(&site.folder);
        assert_eq!(site.read(&IDS, &[]), expected, "{text}, once the line has gone");
    }
}

#[test]
fn a_confirmation_of_the_list_gives_up_only_the_parts_that_were_unreadable_then() {
    let site = Site::new();
    let note = |parts: &[u8]| {
        site.list.copy_status().note_unreadable(&parts.iter().map(|&n| Digest([n; 32])).collect())
    };
    assert!(note(&[]).is_ok() && note(&[1]).is_err());
    assert!(site.list.confirm_list().is_err(), "there is no list");
    site.write("a\n");
    site.list.confirm_list().unwrap();
    assert!(note(&[1]).is_ok() && note(&[1, 2]).is_err());
}

#[test]
fn each_loss_in_the_ledger_needs_a_confirmation_even_without_a_list() {
    let site = Site::new();
    let status = site.list.copy_status();
    let note =
        |losses: &[u8]| status.note_losses(&losses.iter().map(|&n| Digest([n; 32])).collect());
    assert!(note(&[]).is_ok() && note(&[1]).is_err());
    assert!(note(&[]).is_err(), "a coordinator that has not heard of it ends the wait");
    assert!(status.check().is_err_and(|error| error.is_doubtful_withdrawal()));
    site.list.confirm_list().unwrap();
    assert!(note(&[1]).is_ok() && status.check().is_ok());
    assert!(note(&[1, 2]).is_err() && note(&[1]).is_err());
    site.list.confirm_list().unwrap();
    assert!(note(&[1, 2]).is_ok());
}

#[test]
fn an_entry_that_stops_matching_needs_a_confirmation() {
    let site = Site::new();
    site.write("h_b\n");
    assert_eq!(site.write(""), Some((vec![3], false)));
    assert_eq!(site.read(&["a", "b"], &["f", "h"]), Some((vec![1], false)));
    assert_eq!(site.read(&["a", "renamed"], &[]), None);
    site.list.confirm("h_b").unwrap();
    assert_eq!(site.read(&["a", "renamed"], &[]), Some((vec![], false)));
    assert_eq!(site.write(""), Some((vec![3], false)));
}

#[test]
fn an_entry_withdraws_a_person_under_each_spelling_of_the_id() {
    for (entry, samples, families, is_one_person) in [
        ("p p", ["p_p", "p"], ["", "p"], true),
        ("f p", ["f_p", "p"], ["", "f"], true),
        ("p", ["p", "0_p"], ["f", ""], true),
        ("0_p", ["0_p", "p_p"], ["", ""], true),
        ("1234", ["1234", "001234"], ["", ""], true),
        ("001234", ["001234", "1234"], ["", ""], true),
        ("12", ["12", "0012_0012"], ["", ""], true),
        ("f p", ["p", "g_p"], ["f", ""], false),
        ("1 1", ["1_1", "2_1"], ["", ""], false),
        ("f 7", ["7", "007"], ["f", "g"], false),
    ] {
        let expected = if is_one_person { vec![0, 1] } else { vec![0] };
        let site = Site::new();
        fs::write(site.path("data/withdrawn.txt"), entry).unwrap();
        assert_eq!(site.read(&samples, &families), Some((expected, is_one_person)), "{samples:?}");
    }
}

#[test]
fn a_new_sample_does_not_take_an_entry_over() {
    let site = Site::new();
    assert_eq!(site.write("600\n"), Some((vec![4], false)));
    assert_eq!(site.read(&["0600", "600"], &[]), Some((vec![0, 1], true)));
}

#[test]
fn an_id_that_was_cut_short_is_forgotten_only_on_the_operators_word() {
    let site = Site::new();
    assert_eq!(site.write("a\na21"), Some((vec![0, 5], false)));
    assert!(site.list.forget("a21").is_err());
    assert_eq!(site.write("a\na214\n"), None);
    site.list.forget("a21").unwrap();
    assert_eq!(site.write("a\na214\n"), Some((vec![0, 6], false)));
    site.write("a21\n");
    assert_eq!(site.write(""), Some((vec![0, 5, 6], false)));
}

#[test]
fn a_list_in_another_usual_place_is_not_ignored() {
    let site = Site::new();
    fs::write(site.path("withdrawn.txt"), "# by lettera21\n").unwrap();
    assert_eq!(site.read(&SAMPLES, &[]), None);
    fs::write(site.path("withdrawn.txt"), "# by letter\na\n").unwrap();
    assert_eq!(site.read(&SAMPLES, &[]), None);
    assert_eq!(site.write("a\n"), Some((vec![0], false)));
}

#[test]
fn one_sound_copy_is_enough_and_none_is_not_taken_for_empty() {
    let mut site = Site::new();
    site.write("a");
    let copies = ["history", "state"].map(|name| site.path(name).join("inputs/withdrawn"));
    for copy in &copies {
        fs::write(copy, "damaged").unwrap();
        site.list = Site::open(&site.folder);
        assert_eq!(site.write(""), Some((vec![0], false)));
    }
    // A running gateway writes a lost copy again.
    fs::remove_file(&copies[0]).unwrap();
    site.write("");
    assert!(copies[0].exists());
    copies.iter().for_each(|copy| fs::write(copy, "damaged").unwrap());
    site.list = Site::open(&site.folder);
    assert_eq!(site.write(""), None);
}

impl Site {
    /// Catches up with `copy`, adds what that lacks, and returns who is left out.
    fn agree(&self, copy: &mut WithdrawalCopy) -> Vec<usize> {
        self.list.restore(copy, false).unwrap();
        let (left_out, _) = self.read(&SAMPLES, &[]).unwrap();
        self.list.lacking_in(copy).into_iter().for_each(|part| copy.merge(part));
        assert_eq!(self.list.restore(copy, true).unwrap(), 0);
        assert!(self.list.lacking_in(copy).is_none());
        left_out
    }

    /// Does the same on a new link.
    fn reconnect(&self, copy: &mut WithdrawalCopy) -> Vec<usize> {
        self.list.restore(copy, true).unwrap();
        self.agree(copy)
    }

    fn listing(text: &str) -> Self {
        let site = Self::new();
        site.write(text);
        site
    }
}

#[test]
fn a_site_that_has_lost_its_record_gets_it_back_from_the_copy() {
    let mut copy = WithdrawalCopy::default();
    assert_eq!(Site::listing("a\n").agree(&mut copy), [0]);
    assert_eq!(Site::listing("a214\n").agree(&mut copy), [0, 6]);
    assert_eq!(Site::listing("").agree(&mut copy), [0, 6]);

    let without_a_list = Site::new();
    assert_eq!(without_a_list.list.restore(&copy, true).unwrap(), 2);
    assert_eq!(without_a_list.read(&SAMPLES, &[]), None);
    assert_eq!(without_a_list.write(""), Some((vec![0, 6], false)));
}

#[test]
fn the_copy_brings_back_no_mistake_and_an_old_decision_forgets_no_later_withdrawal() {
    let (mut copy, site) = (WithdrawalCopy::default(), Site::listing("a\n"));
    assert_eq!(site.agree(&mut copy), [0]);
    site.write("");
    site.list.forget("a").unwrap();
    assert!(site.agree(&mut copy).is_empty());
    assert!(Site::listing("").agree(&mut copy).is_empty());

    // On another disk the person withdraws after all, and the entry leaves the list again.
    let later = Site::listing("a\n");
    later.write("");
    assert_eq!(later.agree(&mut copy), [0]);
    assert_eq!(site.agree(&mut copy), [0]);
    site.list.forget("a").unwrap();
    assert!(site.agree(&mut copy).is_empty());
}

#[test]
fn a_decision_that_the_copy_never_had_forgets_no_later_withdrawal() {
    let (mut copy, old_disk) = (WithdrawalCopy::default(), Site::listing("a\n"));
    old_disk.write("");
    old_disk.list.forget("a").unwrap();
    assert!(old_disk.agree(&mut copy).is_empty());
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(Site::listing("a\n").agree(&mut copy), [0]);
    assert_eq!(old_disk.agree(&mut copy), [0]);
}

#[test]
fn plinks_family_0_is_not_the_end_of_an_id() {
    let left_out = |text| {
        let site = Site::new();
        fs::write(site.path("data/withdrawn.txt"), text).unwrap();
        site.read(&["a_0", "a_1", "b_0", "c"], &[])
    };
    assert_eq!(left_out("0 c\n"), Some((vec![3], false)));
    assert_eq!(left_out("0 a_0\n"), Some((vec![0], false)));
    assert_eq!(left_out("b 0\n"), Some((vec![2], false)));
    assert_eq!(left_out("0\n"), None);
}

#[test]
fn the_remedy_for_family_0_frees_the_others_and_never_the_one_who_withdrew() {
    let step = |site: &Site, text, copy: &mut WithdrawalCopy, was_away| {
        fs::write(site.path("data/withdrawn.txt"), text).unwrap();
        site.list.restore(copy, was_away).unwrap();
        let (left_out, _) = site.read(&["a_0", "a_1", "c"], &[]).unwrap();
        site.list.lacking_in(copy).into_iter().for_each(|part| copy.merge(part));
        left_out
    };
    // An earlier release remembered that the entry had named `a_0`. This one does so for `0_c`.
    let earlier = Site::new();
    step(&earlier, "0 c\n", &mut WithdrawalCopy::default(), true);
    assert_eq!(earlier.read(&["0_c", "a_1", "c"], &[]).unwrap().0, [0, 2]);
    let mut bytes = earlier.list.lacking_in(&WithdrawalCopy::default()).unwrap().to_stored();
    let at = bytes.windows(3).position(|id| id == b"0_c").unwrap();
    bytes[at..at + 3].copy_from_slice(b"a_0");
    let (site, copy) = (Site::new(), &mut WithdrawalCopy::from_stored(&bytes).unwrap());
    assert_eq!(step(&site, "0 c\n", copy, true), [0, 2]);

    assert_eq!(step(&site, "0 c\nc\n", copy, false), [0, 2]);
    assert_eq!(step(&site, "c\n", copy, false), [0, 2]);
    site.list.forget("0 c").unwrap();
    assert_eq!(step(&site, "c\n", copy, false), [2]);
    // It holds on a new link, and on an empty disk.
    assert_eq!(step(&site, "c\n", copy, true), [2]);
    assert_eq!(step(&Site::new(), "", copy, true), [2]);
}

#[test]
fn a_withdrawal_that_is_listed_again_outlives_a_decision_on_another_disk() {
    let (mut copy, earlier_disk) = (WithdrawalCopy::default(), Site::listing("a\n"));
    earlier_disk.write("");
    assert_eq!(earlier_disk.agree(&mut copy), [0]);
    let later_disk = Site::listing("");
    assert_eq!(later_disk.agree(&mut copy), [0]);
    later_disk.list.forget("a").unwrap();
    earlier_disk.write("a\n");
    assert_eq!(earlier_disk.agree(&mut copy), [0]);
    assert_eq!(later_disk.reconnect(&mut copy), [0], "the person is analysed");
    assert_eq!(later_disk.list.obeyed_again(), ["a"]);

    // A decision that is repeated holds, also on later links.
    later_disk.list.forget("a").unwrap();
    assert!(later_disk.agree(&mut copy).is_empty());
    assert!(later_disk.reconnect(&mut copy).is_empty());
    assert!(later_disk.list.obeyed_again().is_empty());
}

#[test]
fn a_decision_with_a_later_number_forgets_no_withdrawal_of_another_disk() {
    // Each edit raises the number, as a clock that is ahead would.
    let (mut copy, other_disk) = (WithdrawalCopy::default(), Site::listing("a\n"));
    let old_disk = Site::listing("a21\n");
    old_disk.write("a\n");
    old_disk.write("");
    ["a", "a21"].iter().for_each(|entry| assert!(!old_disk.list.forget(entry).unwrap()));
    assert_eq!(other_disk.reconnect(&mut copy), [0]);
    // The decision about an entry that the copy never had still holds.
    assert_eq!(old_disk.reconnect(&mut copy), [0]);
}

#[test]
fn a_decision_outlives_the_loss_of_either_directory() {
    let (mut copy, mut site) = (WithdrawalCopy::default(), Site::listing("a\n"));
    site.write("");
    assert_eq!(site.agree(&mut copy), [0]);
    site.list.forget("a").unwrap();
    assert!(site.agree(&mut copy).is_empty());
    fs::write(site.path("history/inputs/withdrawal-decisions"), "damaged").unwrap();
    assert!(site.agree(&mut copy).is_empty());
    for directory in ["state", "history", "state"] {
        fs::remove_dir_all(site.path(directory)).unwrap();
        site.list = Site::open(&site.folder);
        assert!(site.reconnect(&mut copy).is_empty(), "{directory}");
    }

    // A whole disk from before the decision obeys the entry, and says so.
    for directory in ["state", "history"] {
        fs::remove_file(site.path(directory).join("inputs/withdrawal-decisions")).unwrap();
    }
    site.list = Site::open(&site.folder);
    assert_eq!(site.reconnect(&mut copy), [0]);
    assert_eq!(site.list.obeyed_again(), ["a"]);
}

#[test]
fn an_old_copy_of_the_decisions_is_brought_up_to_date() {
    let mut site = Site::listing("a\na21\n");
    site.write("");
    site.list.forget("a").unwrap();
    let path = site.path("history/inputs/withdrawal-decisions");
    let old = fs::read(&path).unwrap();
    site.list.forget("a21").unwrap();
    site.write("");
    fs::write(&path, old).unwrap();
    site.write("");
    fs::remove_dir_all(site.path("state")).unwrap();
    site.list = Site::open(&site.folder);
    assert_eq!(site.write(""), Some((vec![], false)));
}

#[test]
fn a_damaged_record_is_mended_from_memory_or_from_the_copy() {
    let (mut copy, mut site) = (WithdrawalCopy::default(), Site::listing("a\n"));
    site.write("");
    assert_eq!(site.agree(&mut copy), [0]);
    let path = site.path("history/inputs/withdrawn");
    let (sound, time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
    let damage = || {
        fs::write(&path, vec![0; sound.len()]).unwrap();
        fs::File::open(&path).unwrap().set_modified(time).unwrap();
    };
    damage();
    assert_eq!(site.agree(&mut copy), [0]);
    assert_eq!(fs::read(&path).unwrap(), sound);

    damage();
    fs::remove_dir_all(site.path("state")).unwrap();
    site.list = Site::open(&site.folder);
    assert_eq!(site.reconnect(&mut copy), [0]);
}
