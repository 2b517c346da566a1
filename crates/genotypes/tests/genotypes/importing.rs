//! Tests of matching variants and samples during an import, and of repairs.

use std::sync::atomic::{AtomicBool, Ordering};

use cofit_genotypes::{Import, Shard, Store, StoreError, find_genotype_files, with_sidecar_files};

use crate::support::*;

#[test]
fn variants_match_on_position_and_alleles_in_any_order() {
    let folder = Folder::new();
    let first = [
        "2 5 T G DS 0.1 1.877 .",
        "2 9 A C DS 1 1 1",
        "2 5 T G DS 0 2 2",
        "2 1 A C DS 0.123456789 0 2",
    ];
    let second = ["chr1 3 AT A GT 0/0 0/1 1/1", "chr1 7 a c GT 0/1 ./1 1|1"];
    folder.write("genotypes.chr2.vcf", small_vcf("a b c", &first));
    folder.write("genotypes.chr10.vcf", small_vcf("c a d", &second));
    folder.write("genotypes.log", "");
    let files = find_genotype_files(&folder.path("")).unwrap();
    let list =
        list_of(&["1 3 i A AT", "1 3 d AT A", "1 7 x A C", "2 1 y C A", "2 5 z G T", "2 9 w A G"]);
    let (declarations, path) =
        (&["", "ref = 'first'"].map(|it| folder.declared(it)), folder.path("store"));
    let report = Import { declarations, ..import(&files, &list, &path) }.run().unwrap();

    let store = Store::open(&path).unwrap();
    assert_eq!(store.inventory().sample_ids, ["a", "b", "c", "d"]);
    let fine = format!("{} 2 0 .", 2.0 - 0.123456789);
    let expected = rows(&[". . . .", "1 . 0 2", ". . 1 2", &fine, "1.9 0.123 0 .", ". . . ."]);
    assert_same(&rows_of_store(&store), &expected, "store");
    let summary = store.summary(0).unwrap().into_iter().map(|s| (s.present, s.carriers));
    assert!(summary.eq([(false, 0), (true, 2), (true, 1), (true, 1), (true, 1), (false, 0)]));
    assert_eq!(
        report.to_string(),
        "4 samples; 2 variants matched, 2 swapped, 2 absent from the files (such as 1:3:A:AT), \
         1 not on the list (such as 2:9:A:C), 1 left out as duplicates (such as 2:5:G:T); \
         2 samples are in only some of the files"
    );
}

#[test]
fn files_that_do_not_belong_together_are_refused() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 x A C", "2 1 y A C"]));
    assert_says(find_genotype_files(&folder.path("")).unwrap_err(), &["has no genotypes"]);
    let one = folder.write("genotypes.vcf", small_vcf("a", &["1 1 A C GT 0/0"]));
    let other = folder.write("other.vcf", small_vcf("b", &["1 2 A C GT 0/0"]));
    let run = |files: &[_]| import(files, &list, &folder.path("store")).run().unwrap_err();
    let apart = folder.write("apart.vcf", small_vcf("b", &["2 1 A C GT 0/0"]));
    assert_says(run(&[one, apart]), &["apart.vcf", "none of the samples"]);
    let depths = folder.write("depths.vcf", small_vcf("a", &["1 1 A C DP 7"]));
    assert_says(run(&[depths]), &["none of DS, HDS, GP and GT"]);
    assert_says(run(&[other]), &["no variant of the list", "genome build"]);
    folder.write("genotypes.bcf", "");
    assert_says(find_genotype_files(&folder.path("")).unwrap_err(), &["keep only one"]);
}

#[test]
fn a_stale_sidecar_file_is_not_preferred_to_the_new_one() {
    let folder = Folder::new();
    folder.write(
        "old.vcf",
        small_vcf("a b c", &["1 1 A C GT 0/0 0/1 1/1", "X 2 G . GT 0/0 0/0 0/0"]),
    );
    folder.write(
        "new.vcf",
        small_vcf("a b c", &["1 1 C A GT 1/1 0/1 0/0", "X 2 G . GT 0/0 0/0 0/0"]),
    );
    folder.write(
        "turned.vcf",
        small_vcf("c b a", &["1 1 A C GT 1/1 0/1 0/0", "X 2 G . GT 0/0 0/0 0/0"]),
    );
    folder.write("short.vcf", small_vcf("a b", &["1 1 A C GT 0/0 0/1"]));
    let list = list_of(&["1 1 v A C"]);
    let export = |stem: &str, steps: [&str; 2]| {
        steps.iter().for_each(|step| folder.plink2(&format!("--vcf {step} --out {stem}")));
    };
    for (name, steps, stale, fresh) in [
        ("a.pgen", ["old.vcf --make-pgen", "new.vcf --make-pgen vzs"], "a.pvar", "a.pvar.zst"),
        ("b.pgen", ["old.vcf --make-pgen vzs", "new.vcf --make-pgen"], "b.pvar.zst", "b.pvar"),
        ("c.bed", ["old.vcf --make-bed", "new.vcf --make-bed vzs"], "c.bim", "c.bim.zst"),
        ("d.pgen", ["old.vcf --make-pgen", "new.vcf --make-bpgen"], "d.pvar", "d.bim"),
        ("e.pgen", ["turned.vcf --make-pgen", "old.vcf --make-bpgen"], "e.psam", "e.fam"),
        ("j.pgen", ["old.vcf --make-pgen", "new.vcf --make-bpgen vzs"], "j.pvar", "j.bim.zst"),
        ("k.pgen", ["old.vcf --make-bpgen", "new.vcf --make-bpgen vzs"], "k.bim", "k.bim.zst"),
    ] {
        export(&name[..1], steps);
        let error = import(&[folder.path(name)], &list, &folder.path("store")).run().unwrap_err();
        assert_says(error, &[stale, fresh, "two different lists"]);
        std::fs::remove_file(folder.path(stale)).unwrap();
        assert_same(&folder.imported(name, &list), &rows(&["0 1 2"]), name);
    }
    // These lists agree, or belong to a `.bed`, or cannot fit the `.pgen`.
    for (stem, steps) in [
        ("f", ["old.vcf --make-pgen", "old.vcf --make-pgen vzs"]),
        ("g", ["old.vcf --make-pgen", "old.vcf --make-bpgen --output-chr 26"]),
        ("h", ["old.vcf --make-pgen", "new.vcf --make-bed"]),
        ("i", ["short.vcf --make-bpgen", "old.vcf --make-pgen"]),
        ("l", ["old.vcf --make-pgen", "new.vcf --make-bed vzs"]),
    ] {
        export(stem, steps);
        assert_same(&folder.imported(&format!("{stem}.pgen"), &list), &rows(&["0 1 2"]), stem);
    }
    // A list that appears later is one of the inputs, so that a site imports again.
    assert!(with_sidecar_files(&folder.path("f.pgen")).contains(&folder.path("f.pvar.zst")));
}

#[test]
fn shards_and_threads_do_not_change_the_digests() {
    let folder = Folder::new();
    let files = [folder.write("in.vcf", Cohort::new(40, 700).vcf)];
    let (list, dir) = (folder.list("in.vcf"), folder.path("store"));
    let chunks = |index, count, threads| {
        Import { shard: Shard { index, count }, threads, ..import(&files, &list, &dir) }
            .run()
            .unwrap();
        Store::open(&dir).unwrap().inventory().chunks.clone()
    };
    let mut joined = [chunks(0, 2, 1), chunks(1, 2, 3)].concat();
    assert!(matches!(Store::open(&dir).unwrap().summary(0), Err(StoreError::NotHeld { .. })));
    joined.sort();
    assert_eq!(joined, chunks(0, 1, 4));
}

#[test]
fn nothing_is_half_imported() {
    let (folder, cohort) = (Folder::new(), Cohort::new(3, 300));
    let good = [folder.write("good.vcf", &cohort.vcf)];
    let bad = [folder.write("bad.vcf", cohort.vcf + "1\t9999\t.\tA\tC\t.\t.\t.\tDS\t0\t2.5\t1\n")];
    let (list, dir) = (folder.list("bad.vcf"), folder.path("store"));
    assert_says(import(&bad, &list, &dir).run().unwrap_err(), &["bad.vcf: line 311: sample 2: DS"]);
    assert!(matches!(Store::open(&dir), Err(StoreError::Unfinished(_))));

    import(&good, &list, &dir).run().unwrap();
    import(&bad, &list, &dir).run().unwrap_err();
    assert_same(
        &rows_of_store(&Store::open(&dir).unwrap())[..300],
        &cohort.dosages,
        "the earlier store",
    );
}

/// The name of the store's one data file.
fn data_file(folder: &Folder) -> String {
    let names =
        std::fs::read_dir(folder.path("store")).unwrap().map(|entry| entry.unwrap().file_name());
    let names = names.map(|name| format!("store/{}", name.display()));
    let [name] =
        names.filter(|name| name.contains("chunks")).collect::<Vec<_>>().try_into().unwrap();
    name
}

#[test]
fn one_repair_fixes_any_damage_under_an_open_store() {
    let (folder, cohort) = (Folder::new(), Cohort::new(50, 2000));
    let files = [folder.write("in.vcf", &cohort.vcf)];
    let (list, dir) = (folder.list("in.vcf"), folder.path("store"));
    let import = import(&files, &list, &dir);
    import.run().unwrap();
    let store = Store::open(&dir).unwrap();
    for damage in [
        "printf XXXX | dd of=FILE bs=1 seek=9000 conv=notrunc",
        "truncate -s 30000 FILE",
        "rm FILE",
        "printf XXXX | dd of=FILE conv=notrunc; truncate -s 50 store/index",
        "rm -r store",
    ] {
        folder.run(&damage.replace("FILE", &data_file(&folder)));
        let damaged = (0..list.chunks()).find(|&chunk| store.check(chunk).is_err()).unwrap();
        assert!(store.check(damaged).unwrap_err().is_corrupt(), "{damage}");
        import.repair(damaged).unwrap();
        assert_same(&rows_of_store(&store), &cohort.dosages, damage);
    }
}

#[test]
fn a_repair_from_changed_files_is_refused() {
    let folder = Folder::new();
    let files = [folder.write("in.vcf", small_vcf("a b", &["1 1 A C DS 0.5 1"]))];
    let (list, dir) = (folder.list("in.vcf"), folder.path("store"));
    let import = import(&files, &list, &dir);
    import.run().unwrap();
    let store = Store::open(&dir).unwrap();
    folder.write(&data_file(&folder), "");
    folder.write("in.vcf", small_vcf("a b", &["1 1 A C DS 0.6 1"]));
    assert_says(import.repair(0).unwrap_err(), &["no longer give chunk 0"]);
    assert!(store.check(0).unwrap_err().is_corrupt());
    import.run().unwrap();
    assert!(matches!(store.check(0), Err(StoreError::Replaced(_))));
}

#[test]
fn readers_never_notice_a_fresh_import_of_the_same_files() {
    let (folder, cohort) = (Folder::new(), Cohort::new(20, 600));
    let files = [folder.write("in.vcf", &cohort.vcf)];
    let (list, dir) = (folder.list("in.vcf"), folder.path("store"));
    let import = import(&files, &list, &dir);
    import.run().unwrap();
    let (store, done) = (Store::open(&dir).unwrap(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                while !done.load(Ordering::Relaxed) {
                    assert_same(&rows_of_store(&store), &cohort.dosages, "during an import");
                }
            });
        }
        let writers =
            [(); 2].map(|()| scope.spawn(|| (0..5).try_for_each(|_| import.run().map(drop))));
        let outcomes = writers.map(|writer| writer.join());
        done.store(true, Ordering::Relaxed);
        outcomes.into_iter().for_each(|outcome| outcome.unwrap().unwrap());
    });
}
