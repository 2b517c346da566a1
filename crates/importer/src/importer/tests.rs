//! Tests of when a store is kept, imported again, or refused for a freeze.

use std::fs;

use cofit_genotypes::Strand;

use super::*;

/// A site's folder, with a variant on each of three chromosomes in its list.
struct Site(tempfile::TempDir);

impl Site {
    /// Imports a PLINK 1 fileset for each of the first two chromosomes.
    fn imported() -> Self {
        let site = Self(tempfile::tempdir().unwrap());
        site.write("list", "1 5 v A C\n2 5 w A C\n3 5 x A C\n");
        (1..=2).for_each(|chromosome| site.deliver(chromosome));
        assert!(site.importer().import_if_stale().unwrap().is_some());
        site
    }

    fn at(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Replaces a file by one with a new inode, since a change within one tick keeps the change time.
    fn write(&self, name: &str, text: &str) {
        fs::write(self.at("draft"), text).unwrap();
        fs::rename(self.at("draft"), self.at(name)).unwrap();
    }

    fn deliver(&self, chromosome: u32) {
        self.write(&format!("chr{chromosome}.bed"), "l\x1b\x01\0");
        self.write(&format!("chr{chromosome}.bim"), &format!("{chromosome} v 0 5 C A\n"));
        self.write(&format!("chr{chromosome}.fam"), "0 p\n");
    }

    fn remove(&self, name: &str) {
        fs::remove_file(self.at(name)).unwrap();
    }

    fn importer_of(&self, pattern: &str) -> StoreImporter {
        StoreImporter::new(vec![self.at(pattern)], self.at("list"), self.at("store"), Shard::WHOLE)
    }

    fn importer(&self) -> StoreImporter {
        self.importer_of("chr*.bed")
    }
}

/// Asserts that a node's start keeps the store, and returns its state.
fn kept_state(importer: &StoreImporter) -> StoreState {
    let before = importer.inventory();
    assert!(importer.import_if_stale().unwrap().is_none() && importer.inventory() == before);
    importer.state().unwrap()
}

fn assert_irreplaceable(importer: &StoreImporter, changed: &str) {
    let state = kept_state(importer);
    assert!(matches!(&state, StoreState::Irreplaceable(it) if it.contains(changed)), "{state:?}");
    assert!(importer.check_before_freeze().is_err());
}

#[test]
fn a_corrected_sidecar_file_causes_a_new_import() {
    let site = Site::imported();
    for id in ["7", "8", "007"] {
        (1..=2).for_each(|it| site.write(&format!("chr{it}.fam"), &format!("0 {id}\n")));
        assert!(site.importer().check_before_freeze().is_err());
        site.importer().import_if_stale().unwrap();
        assert_eq!(site.importer().inventory().unwrap().sample_ids, [id]);
    }
}

#[test]
fn exchanged_files_are_a_change_and_rewritten_ones_are_not() {
    let site = Site::imported();
    site.deliver(1);
    assert_eq!(kept_state(&site.importer()), StoreState::Current);
    site.write("chr1.bim", "2 v 0 5 C A\n");
    site.write("chr2.bim", "1 v 0 5 C A\n");
    assert_eq!(site.importer().state().unwrap(), StoreState::Stale);
}

#[test]
fn a_store_is_kept_while_one_file_of_its_pattern_is_away() {
    let site = Site::imported();
    site.remove("chr1.bed");
    site.deliver(2);
    std::os::unix::fs::symlink(site.0.path(), site.at("link")).unwrap();
    for pattern in ["store/../chr*.bed", "link/chr*.bed", "chr*.bed"] {
        assert_eq!(kept_state(&site.importer_of(pattern)), StoreState::Current, "{pattern}");
    }
    let moved = Site(tempfile::tempdir().unwrap());
    fs::rename(site.0.path(), moved.0.path()).unwrap();
    assert_eq!(kept_state(&moved.importer()), StoreState::Current);

    let error = moved.importer().import_on_request().err().unwrap().to_string();
    assert!(error.contains("chr1.bed") && error.contains("imported-files"), "{error}");
    moved.remove("store/imported-files");
    assert!(moved.importer().import_on_request().unwrap().is_some());
}

#[test]
fn any_change_beside_an_absent_file_keeps_the_store_and_stops_freezes() {
    for (name, text) in [
        ("chr2.bed", "l\x1b\x01\x03"),
        ("chr2.fam", "0 q\n"),
        ("chr1.fam", "0 q\n"),
        ("chr3.bed", "l\x1b\x01\0"),
        ("list", "1 5 v A C\n2 5 w A C\n"),
    ] {
        let site = Site::imported();
        site.remove("chr1.bed");
        site.write(name, text);
        assert_irreplaceable(&site.importer(), &format!("{name} has changed"));
    }
    let site = Site::imported();
    site.remove("chr1.bed");
    let declared =
        Declarations { strand: Some(cofit_genotypes::Strand::Forward), ..Default::default() };
    assert_irreplaceable(&site.importer().declaring(&declared), "a declaration");
}

#[test]
fn settings_that_drop_a_removed_file_take_effect_only_on_request() {
    let site = Site::imported();
    let importer = site.importer_of("chr2.bed");
    assert_eq!(importer.state().unwrap(), StoreState::Stale);
    site.remove("chr1.bed");
    assert_irreplaceable(&importer, "run `cofit import`");
    assert!(importer.import_on_request().unwrap().is_some());
}

#[test]
fn a_mistyped_folder_or_exclusion_is_no_removed_file() {
    let site = Site::imported();
    assert_irreplaceable(&site.importer_of("typo/chr*.bed"), "`files`");
    assert_irreplaceable(&site.importer().excluding(Some(site.at("typo")), false), "`exclude`");
    site.remove("chr1.bed");
    site.remove("chr2.bed");
    assert_irreplaceable(&site.importer_of("typo/chr*.bed"), "`files`");
}

#[test]
fn a_dropped_file_is_not_taken_for_another_of_its_name() {
    let site = Site::imported();
    fs::create_dir(site.at("late")).unwrap();
    for ending in ["bed", "bim", "fam"] {
        fs::rename(site.at(&format!("chr2.{ending}")), site.at(&format!("late/chr1.{ending}")))
            .unwrap();
    }
    let both = vec![site.at("chr1.bed"), site.at("late/chr1.bed")];
    StoreImporter::new(both, site.at("list"), site.at("store"), Shard::WHOLE)
        .import_on_request()
        .unwrap();
    fs::remove_dir_all(site.at("late")).unwrap();
    assert_irreplaceable(&site.importer_of("chr1.bed"), "run `cofit import`");
    assert!(site.importer_of("chr1.bed").import_on_request().unwrap().is_some());
}

#[test]
fn beside_an_absent_file_a_table_of_sexes_changes_only_with_a_sex() {
    let site = Site::imported();
    site.write("sexes", "IID SEX\np 1\n");
    let sex = Some(cofit_genotypes::SexSource::File(site.at("sexes")));
    let importer = site.importer().declaring(&Declarations { sex, ..Default::default() });
    importer.import_if_stale().unwrap();
    site.remove("chr1.bed");
    for same in ["IID SEX height\np 1 180\nq 2 170\n", "IID SEX\nq 2\n"] {
        site.write("sexes", same);
        assert_eq!(kept_state(&importer), StoreState::Current);
    }
    site.write("sexes", "IID SEX\np 2\n");
    assert_irreplaceable(&importer, "sexes has changed");
}

#[test]
fn a_store_without_a_source_notices_new_exclusions_and_an_edited_sidecar_file() {
    let site = Site::imported();
    site.remove("store/imported-from");
    site.remove("chr1.bed");
    assert_eq!(site.importer().check_before_freeze(), Ok(()));
    site.write("exclude", "2\n");
    assert!(
        site.importer().excluding(Some(site.at("exclude")), false).check_before_freeze().is_err()
    );
    site.write("chr2.fam", "0 q\n");
    let later = std::time::SystemTime::now() + Duration::from_secs(1);
    fs::File::open(site.at("chr2.fam")).unwrap().set_modified(later).unwrap();
    assert_irreplaceable(&site.importer(), "chr2.fam has changed");
}

#[test]
fn a_store_whose_every_file_is_cut_short_is_imported_again() {
    let site = Site::imported();
    for entry in fs::read_dir(site.at("store")).unwrap() {
        let path = entry.unwrap().path();
        let bytes = fs::read(&path).unwrap();
        fs::write(path, &bytes[..bytes.len().saturating_sub(5)]).unwrap();
    }
    assert!(site.importer().import_if_stale().unwrap().is_some());
}

#[test]
fn a_running_node_imports_only_a_lost_store_and_then_from_the_present_files() {
    let site = Site::imported();
    let (running, before) = (site.importer(), site.importer().inventory());
    site.deliver(3);
    running.repair(0).unwrap();
    assert_eq!(running.inventory(), before);
    site.remove("store/index");
    running.repair(0).unwrap();
    assert_ne!(running.inventory(), before);
    assert_eq!(site.importer().state().unwrap(), StoreState::Current);

    site.remove("store/index");
    site.remove("chr1.bed");
    assert!(running.repair(0).unwrap_err().to_string().contains("chr1.bed does not exist"));
}

#[test]
fn a_new_batch_does_not_replace_a_removed_file_of_the_same_name() {
    let site = Site::imported();
    fs::create_dir(site.at("late")).unwrap();
    for name in ["chr1.bed", "chr1.bim", "chr1.fam"] {
        fs::rename(site.at(name), site.at("late").join(name)).unwrap();
    }
    site.write("late/chr1.fam", "0 q\n");
    let both = vec![site.at("chr*.bed"), site.at("late/chr*.bed")];
    let importer = StoreImporter::new(both, site.at("list"), site.at("store"), Shard::WHOLE);
    assert_irreplaceable(&importer, "chr1.bed does not exist");
}

#[test]
fn a_damaged_record_does_not_forget_a_removed_file() {
    let site = Site::imported();
    site.remove("chr1.bed");
    site.remove("store/imported-from");
    let record = fs::read_to_string(site.at("store/imported-files")).unwrap();
    for damaged in [format!("t{}", &record[1..]), String::new()] {
        site.write("store/imported-files", &damaged);
        assert_irreplaceable(&site.importer(), "damaged");
    }
}

#[test]
fn a_start_replaces_a_store_whose_absent_files_were_given_up() {
    let site = Site::imported();
    site.remove("chr1.bed");
    assert!(site.importer().give_up_absent_files().is_err());
    let importer = site.importer_of("chr2.bed");
    importer.give_up_absent_files().unwrap();
    assert!(importer.import_if_stale().unwrap().is_some());
}

#[test]
fn the_forward_strand_is_implied_only_for_a_store_without_a_source() {
    let site = Site::imported();
    site.write("list", "1 5 v A C\n2 5 w A C\n2 9 x A T\n");
    site.write("chr2.bim", "2 w 0 5 C A\n2 x 0 9 T A\n");
    site.write("chr2.bed", "l\x1b\x01\0\0");
    site.importer().import_on_request().unwrap();
    assert_eq!(site.importer().differing_chromosomes().unwrap().0, [""; 0]);
    site.remove("store/imported-from");
    assert_eq!(site.importer().differing_chromosomes().unwrap().0, ["2"]);
}

#[test]
fn an_import_on_request_restores_lost_or_damaged_chunks() {
    for is_lost in [true, false] {
        let site = Site::imported();
        if is_lost {
            site.remove(&site.data_file())
        } else {
            site.flip(&site.data_file(), 0)
        }
        assert!(site.importer().import_on_request().unwrap().is_some());
        Store::open(&site.at("store")).unwrap().check(0).unwrap();
        assert!(site.importer().import_on_request().unwrap().is_none());
    }
}

#[test]
fn a_store_without_a_source_is_repaired_on_the_strand_that_its_import_implied() {
    let site = Site::imported();
    site.write("list", "1 5 v A C\n2 9 x A T\n");
    site.write("chr2.bim", "2 x 0 9 T A\n");
    let forward = Declarations { strand: Some(Strand::Forward), ..Declarations::default() };
    site.importer().declaring(&forward).import_on_request().unwrap();
    site.remove("store/imported-from");
    site.remove(&site.data_file());
    site.importer().repair(0).unwrap();
}

#[test]
fn a_dropped_exclusion_is_noticed_beside_a_removed_file() {
    let site = Site::imported();
    site.write("exclude", "w\n");
    site.importer().excluding(Some(site.at("exclude")), false).import_if_stale().unwrap();
    site.remove("chr1.bed");
    assert_irreplaceable(&site.importer(), "`exclude`");
}

/// Returns a site whose store is from an earlier release, and lacks one of its files.
fn earlier_site_without_a_file() -> Site {
    let site = Site::imported();
    site.remove("store/imported-from");
    site.remove("chr1.bed");
    site
}

#[test]
fn an_earlier_store_notices_edits_beside_its_absent_file() {
    let site = earlier_site_without_a_file();
    assert_eq!(kept_state(&site.importer()), StoreState::Current);
    fs::File::open(site.at("chr2.bed")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(kept_state(&site.importer()), StoreState::Current);
    let forward = Declarations { strand: Some(Strand::Forward), ..Declarations::default() };
    assert_irreplaceable(&site.importer().declaring(&forward), "a declaration");
    assert_irreplaceable(&site.importer().excluding(Some(site.at("typo")), false), "`exclude`");
    site.write("chr1.fam", "0 q\n");
    assert_irreplaceable(&site.importer(), "chr1.fam");
}

#[test]
fn an_earlier_store_notices_ids_that_were_corrected_before_the_upgrade() {
    let site = earlier_site_without_a_file();
    site.write("chr1.fam", "0 q\n");
    let later = std::time::SystemTime::now() + Duration::from_secs(60);
    fs::File::open(site.at("chr1.fam")).unwrap().set_modified(later).unwrap();
    assert_irreplaceable(&site.importer(), "chr1.fam");
}

#[test]
fn an_earlier_store_that_lacks_a_file_notices_corrections_that_keep_the_sizes() {
    for (name, text) in
        [("chr2.bed", "l\x1b\x01\x03"), ("chr2.fam", "0 q\n"), ("chr2.bim", "2 v 0 6 C A\n")]
    {
        let site = earlier_site_without_a_file();
        site.write(name, text);
        fs::File::open(site.at("chr2.bed")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_irreplaceable(&site.importer(), "chr2.");
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "only a date has changed")]
fn an_earlier_store_that_lacks_a_batch_is_current_after_another_was_copied() {
    let site = Site::imported();
    site.write("chr1.bim", "2 v 0 5 C A\n");
    site.write("chr1.fam", "0 q\n");
    site.importer().import_on_request().unwrap();
    site.remove("store/imported-from");
    site.remove("chr1.bed");
    fs::File::open(site.at("chr2.bed")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(kept_state(&site.importer()), StoreState::Current, "only a date has changed");
}

#[test]
fn an_earlier_store_that_lacks_a_file_is_current_after_another_was_copied() {
    let site = earlier_site_without_a_file();
    fs::File::open(site.at("chr2.bed")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(kept_state(&site.importer()), StoreState::Current, "only a date has changed");
}

impl Site {
    fn flip(&self, name: &str, at: usize) {
        let mut bytes = fs::read(self.at(name)).unwrap();
        bytes[at] ^= 64;
        fs::write(self.at(name), bytes).unwrap();
    }

    fn data_file(&self) -> String {
        self.store_files().into_iter().map(|it| it.0).find(|it| it.contains("chunks.")).unwrap()
    }

    fn store_files(&self) -> Vec<(String, Vec<u8>)> {
        let names = fs::read_dir(self.at("store")).unwrap().map(|entry| entry.unwrap().file_name());
        let names = names.map(|name| format!("store/{}", name.display()));
        let files = names.map(|name| (name.clone(), fs::read(self.at(&name)).unwrap()));
        files.filter(|(_, bytes)| !bytes.is_empty()).collect()
    }
}

#[test]
fn no_flipped_bit_in_a_record_costs_the_only_copy_of_a_file() {
    let site = Site::imported();
    site.remove("chr1.bed");
    for name in ["store/imported-files", "store/imported-from"] {
        for at in 0..fs::read(site.at(name)).unwrap().len() {
            site.flip(name, at);
            assert_eq!(kept_state(&site.importer()), StoreState::Current, "byte {at} of {name}");
            site.flip(name, at);
        }
    }
    site.flip("store/imported-files", 0);
    site.flip("store/imported-from", 50);
    assert_irreplaceable(&site.importer(), "damaged");
}

#[test]
fn another_batch_does_not_take_the_place_of_a_removed_file() {
    for (first, has_moved) in [("chr*.bed", false), ("chr2.bed", false), ("chr*.bed", true)] {
        let (mut site, batch) = (Site::imported(), Site::imported());
        site.remove("chr1.bed");
        batch.write("chr1.bed", "l\x1b\x01\0\0");
        if has_moved {
            let moved = Site(tempfile::tempdir().unwrap());
            fs::rename(site.0.path(), moved.0.path()).unwrap();
            site = moved;
        }
        let patterns = vec![site.at(first), batch.at("chr*.bed")];
        let importer =
            StoreImporter::new(patterns, site.at("list"), site.at("store"), Shard::WHOLE);
        assert_irreplaceable(&importer, "chr1.bed does not exist");
    }
}

#[test]
fn the_scrub_mends_every_file_of_a_store() {
    let (site, mut scrub) = (Site::imported(), scrub::Scrub::default());
    let (importer, mut files) = (site.importer(), site.store_files());
    // Mending the index renames the data file, so the index goes last.
    files.sort();
    let identity = importer.identity();
    for (name, bytes) in files {
        importer.scrub(&mut scrub).unwrap();
        site.flip(&name, bytes.len() - 1);
        importer.scrub(&mut scrub).unwrap();
        assert!(importer.identity() == identity, "{name}");
        assert!(name == "store/index" || fs::read(site.at(&name)).unwrap() == bytes, "{name}");
    }
}
