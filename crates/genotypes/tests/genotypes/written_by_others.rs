//! Tests on files that plink2, bcftools, bgzip and gzip wrote.

use std::collections::BTreeSet;
use std::fmt::Write;

use cofit_genotypes::{GenotypeFile, Store, VariantList};

use crate::support::*;

fn on_pgen_grid(rows: &[Row]) -> Vec<Row> {
    map_rows(rows, |dosage| (dosage * 16_384.0).round() / 16_384.0)
}

/// The record types in the index of a .pgen of one block, with a byte per type.
fn record_types(pgen: &[u8], variants: usize) -> &[u8] {
    assert_eq!((pgen[2], pgen[11] & 4), (0x10, 4));
    &pgen[20..][..variants]
}

/// plink2's own reading of a fileset: counts of ALT, to six digits.
fn as_plink2_reads(folder: &Folder, input: &str) -> Vec<Row> {
    folder.plink2(&format!("{input} --export A-transpose --out counts"));
    let text = String::from_utf8(folder.read("counts.traw")).unwrap();
    let alt = |reference: &str| reference.parse().ok().map(|count: f64| 2.0 - count);
    text.lines().skip(1).map(|line| line.split('\t').skip(6).map(alt).collect()).collect()
}

#[test]
fn pgen_of_every_record_type() {
    let mut types = BTreeSet::new();
    // A list's samples take one more byte from 256 samples on, and again from 65,536.
    for (samples, variants) in [(1, 20), (255, 150), (256, 150), (1001, 400), (65_536, 12)] {
        let (folder, cohort) = (Folder::new(), Cohort::new(samples, variants));
        folder.write("in.vcf", &cohort.vcf);
        let list = folder.list("in.vcf");
        for (field, expected) in [("", &cohort.calls), ("dosage=DS", &cohort.dosages)] {
            folder.plink2(&format!("--vcf in.vcf {field} --make-pgen --out out"));
            assert_same(&folder.imported("out.pgen", &list), &on_pgen_grid(expected), field);
        }
        if samples == 1001 {
            types.extend(record_types(&folder.read("out.pgen"), variants));
            folder.plink2("--vcf in.vcf dosage=HDS --make-pgen vzs --out phased");
            types.extend(record_types(&folder.read("phased.pgen"), variants));
            let expected = on_pgen_grid(&as_plink2_reads(&folder, "--pfile phased vzs"));
            assert_same(&folder.imported("phased.pgen", &list), &expected, "phased dosages");
        }
    }
    let seen = |mask: u8| types.iter().map(|kind: &u8| kind & mask).collect::<BTreeSet<_>>();
    assert_eq!(seen(0x07), [0, 1, 2, 3, 4, 6, 7].into());
    assert_eq!(seen(0x60), [0, 0x20, 0x40, 0x60].into());
    assert_eq!(seen(0x90), [0, 0x10, 0x80, 0x90].into());
}

#[test]
fn pgen_of_several_blocks_read_out_of_order() {
    let (folder, cohort) = (Folder::new(), Cohort::new(9, 66_000));
    folder.write("in.vcf", &cohort.vcf);
    folder.plink2("--vcf in.vcf --make-pgen --out out");
    let list: VariantList = folder.list("in.vcf").iter().step_by(7).collect();
    let expected: Vec<Row> = cohort.calls.into_iter().step_by(7).collect();
    assert_same(&folder.imported("out.pgen", &list), &expected, "every seventh");
}

#[test]
fn bed_and_fixed_width_pgen() {
    let (folder, cohort) = (Folder::new(), Cohort::new(203, 150));
    folder.write("in.vcf", &cohort.vcf);
    folder.plink2("--vcf in.vcf --make-bed --out bed");
    folder.plink2("--vcf in.vcf --make-pgen format=2 erase-phase --out fixed");
    assert_eq!(folder.read("fixed.pgen")[2], 2);
    for name in ["bed.bed", "fixed.pgen"] {
        assert_same(&folder.imported(name, &folder.list("in.vcf")), &cohort.calls, name);
    }
}

#[test]
fn multiallelic_records_are_split() {
    let (folder, mut random, mut expected) = (Folder::new(), Random(1), Vec::<Row>::new());
    let mut vcf = vcf_header((0..500).map(|sample| format!("p{sample}")));
    for position in 1..=60 {
        let (alternates, later) =
            (random.pick(&[1, 2, 3, 4, 5, 6, 17, 18]), random.pick(&[0, 5, 500]));
        let names: Vec<String> = (1..=alternates).map(|length| "C".repeat(length)).collect();
        write!(vcf, "1\t{position}\t.\tA\t{}\t.\t.\t.\tGT", names.join(",")).unwrap();
        let mut allele =
            || if random.chance(later) { 1 + random.below(alternates) } else { random.below(2) };
        let calls: Vec<[usize; 2]> = (0..499).map(|_| [allele(), allele()]).collect();
        calls.iter().for_each(|[a, b]| write!(vcf, "\t{a}|{b}").unwrap());
        vcf.push_str("\t./.\n");
        expected.extend((1..=alternates).map(|allele| {
            let copies =
                |call: &[usize; 2]| Some(call.iter().filter(|&&a| a == allele).count() as f64);
            calls.iter().map(copies).chain([None]).collect()
        }));
    }
    folder.write("in.vcf", vcf);
    folder.plink2("--vcf in.vcf --make-pgen --out out");
    folder.run("bcftools view -Ob -o out.bcf in.vcf");
    for name in ["in.vcf", "out.pgen", "out.bcf"] {
        assert_same(&folder.imported(name, &folder.list("in.vcf")), &expected, name);
    }
}

#[test]
fn bgen_at_any_depth() {
    let (folder, cohort) = (Folder::new(), Cohort::new(301, 140));
    folder.write("in.vcf", &cohort.vcf);
    let list = folder.list("in.vcf");
    for (version, bits, order) in [
        ("1.2", 8, "ref-first"),
        ("1.3", 16, ""),
        ("1.2", 3, ""),
        ("1.3", 15, "ref-first"),
        ("1.2", 16, ""),
    ] {
        folder.plink2(&format!(
            "--vcf in.vcf dosage=DS --export bgen-{version} bits={bits} {order} --out out"
        ));
        let certain = f64::from((1 << bits) - 1);
        for (got, stated) in
            folder.imported("out.bgen", &list).concat().into_iter().zip(cohort.dosages.concat())
        {
            assert_eq!(got.is_some(), stated.is_some());
            let (got, stated) = (got.unwrap_or(0.0), stated.unwrap_or(0.0));
            assert!(
                (got - stated).abs() <= 1.0 / certain + 0.5 / 16_384.0,
                "{bits} bits: {got} for {stated}"
            );
            assert!(
                (got * certain - (got * certain).round()).abs() < 1e-7,
                "{got} is not a multiple of the precision of the file"
            );
        }
    }
    assert_eq!(Store::open(&folder.path("store")).unwrap().inventory().sample_ids[300], "p300");
}

#[test]
fn vcf_and_bcf_however_compressed() {
    let (folder, cohort) = (Folder::new(), Cohort::new(301, 300));
    folder.write("in.vcf", &cohort.vcf);
    folder.run("gzip <in.vcf >gzip.vcf.gz; bgzip <in.vcf >bgzip.vcf.gz; bcftools view -Oz -o out.vcf.gz in.vcf");
    folder.run("bcftools view -Ob -o out.bcf in.vcf; bcftools view -Ou in.vcf >plain.bcf");
    folder.run("bcftools annotate -x FORMAT/DS,FORMAT/HDS -Ob -o calls.bcf in.vcf; bcftools annotate -x FORMAT/GT -Ob -o ds.bcf in.vcf");
    let (list, singles) =
        (folder.list("in.vcf"), map_rows(&cohort.dosages, |d| f64::from(d as f32)));
    for (names, expected) in [
        (&["in.vcf", "gzip.vcf.gz", "bgzip.vcf.gz", "out.vcf.gz"][..], &cohort.dosages),
        (&["out.bcf", "plain.bcf", "ds.bcf"], &singles),
        (&["calls.bcf"], &cohort.calls),
    ] {
        for name in names {
            assert_same(&folder.imported(name, &list), expected, name);
            assert_same(
                &rows_of_file(&GenotypeFile::open(&folder.path(name)).unwrap()),
                expected,
                name,
            );
        }
    }
}

#[test]
fn haploid_samples_count_double_as_in_plink2() {
    let folder = Folder::new();
    let records = ["X 5000000 A C GT 0 1 . 0/1", "X 5000001 A C GT:DS 0:0.25 1:0.75 1:. 1/1:1.75"];
    folder.write("in.vcf", small_vcf("a b c d", &records));
    folder.write("sex.psam", "#IID SEX\na 1\nb 1\nc 1\nd 2\n");
    folder.plink2("--vcf in.vcf dosage=DS --psam sex.psam --make-pgen --out out");
    folder.plink2("--pfile out --export bgen-1.2 ref-first bits=16 --out out");
    folder.run("bcftools view -Ob -o out.bcf in.vcf");
    let expected =
        [vec![Some(0.0), Some(2.0), None, Some(1.0)], [0.5, 1.5, 2.0, 1.75].map(Some).into()];
    for name in ["in.vcf", "out.bcf", "out.pgen", "out.bgen"] {
        let imported = folder.import_declared(&[name], "sex = 'sex.psam'", &folder.list("in.vcf"));
        let rows = rows_of_store(&imported.unwrap().1);
        assert_same(&map_rows(&rows, |dosage| (dosage * 1e3).round() / 1e3), &expected, name);
    }
}

#[test]
fn real_genotypes_give_one_inventory_in_every_format() {
    let folder = Folder::new();
    folder.run("zcat /usr/share/doc/shapeit4/examples/test/reference.vcf.gz | head -n 6000 | bgzip >real.vcf.gz");
    folder.plink2("--vcf real.vcf.gz --make-pgen --out real");
    folder.plink2("--pfile real --make-bed --out real");
    folder.plink2("--pfile real --export bgen-1.2 --out real");
    folder.run("bcftools view -Ob -o real.bcf real.vcf.gz");
    let (list, expected) = (folder.list("real.pgen"), as_plink2_reads(&folder, "--pfile real"));
    assert!(expected.len() > 5000);
    let inventories =
        ["real.vcf.gz", "real.pgen", "real.bed", "real.bgen", "real.bcf"].map(|name| {
            let declared =
                if matches!(name, "real.bed" | "real.bgen") { "ref = 'last'" } else { "" };
            let (_, store) = folder.import_declared(&[name], declared, &list).unwrap();
            assert_same(&rows_of_store(&store), &expected, name);
            let inventory = store.inventory().clone();
            assert_eq!(inventory.warnings, []);
            // Only some formats have FIDs.
            (inventory.list, inventory.sample_ids, inventory.chunks)
        });
    assert!(inventories.iter().all(|inventory| *inventory == inventories[0]));
}
