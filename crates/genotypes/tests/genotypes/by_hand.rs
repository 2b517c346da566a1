//! Tests on hand-built files, for what the specifications allow but the usual tools do not write.

use cofit_genotypes::{GenotypeFile, GenotypeFormat};

use crate::support::*;

/// An uncompressed BGEN of one variant, which names its samples itself. Each has a ploidy byte and
/// their stored probabilities.
pub(crate) fn bgen(alleles: &str, phased: bool, bits: usize, samples: &[(u8, &[u64])]) -> Vec<u8> {
    let (short, long) = (|n: usize| (n as u16).to_le_bytes(), |n: usize| (n as u32).to_le_bytes());
    let count = samples.len();
    let mut file =
        [long(28 + 3 * count), long(20), long(1), long(count), *b"bgen", long(1 << 31 | 2 << 2)]
            .concat();
    file.extend([long(8 + 3 * count), long(count)].concat());
    file.extend((b'a'..).take(count).flat_map(|id| [1, 0, id]));
    file.extend([&b"\0\0\x01\0v\x01\0X"[..], &long(7), &short(alleles.len())].concat());
    file.extend(alleles.bytes().flat_map(|allele| [1, 0, 0, 0, allele]));

    let mut block = [&long(count)[..], &short(alleles.len()), &[0, 2]].concat();
    block.extend(samples.iter().map(|sample| sample.0).chain([u8::from(phased), bits as u8]));
    let values = samples.iter().flat_map(|sample| sample.1);
    let bits: Vec<u8> =
        values.flat_map(|value| (0..bits).map(move |bit| (value >> bit & 1) as u8)).collect();
    block.extend(
        bits.chunks(8).map(|eight| eight.iter().rev().fold(0, |byte, bit| byte << 1 | bit)),
    );
    [file, long(block.len()).into(), block].concat()
}

fn read(format: GenotypeFormat, genotypes: &[u8], variants: &str, samples: &str) -> Vec<Row> {
    rows_of_file(
        &GenotypeFile::of_bytes(format, genotypes, variants.as_bytes(), samples.as_bytes())
            .unwrap(),
    )
}

#[test]
fn bgen_probabilities_are_exact_at_every_depth() {
    for bits in 1..=32 {
        let one = (1u64 << bits) - 1;
        let (a, b) = (one / 3, one / 7);
        let row = |copies: [u64; 3]| {
            [None].into_iter().chain(copies.map(|c| Some(c as f64 / one as f64))).collect::<Row>()
        };
        let samples: [(u8, &[u64]); 4] = [(0x82, &[0, 0]), (2, &[a, b]), (1, &[a]), (2, &[0, 0])];
        let unphased = row([b + 2 * (one - a - b), 2 * (one - a), 2 * one]);
        let phased = row([2 * one - a - b, 2 * (one - a), 2 * one]);
        assert_same(
            &read(GenotypeFormat::Bgen, &bgen("AC", false, bits, &samples), "", ""),
            &[unphased],
            "unphased",
        );
        assert_same(
            &read(GenotypeFormat::Bgen, &bgen("AC", true, bits, &samples), "", ""),
            &[phased],
            "phased",
        );
    }
}

#[test]
fn multiallelic_bgen_is_split() {
    let fifteenths = |lines| map_rows(&rows(lines), |copies| copies / 15.0);
    // AA 1, AC 2, CC 3, AG 4, CG 0, which leaves GG 5; and A 2, C 3, which leaves G 10.
    let unphased = bgen("ACG", false, 4, &[(2, &[1, 2, 3, 4, 0]), (1, &[2, 3])]);
    assert_same(
        &read(GenotypeFormat::Bgen, &unphased, "", ""),
        &fifteenths(&["8 6", "14 20"]),
        "unphased",
    );
    let phased = bgen("ACG", true, 4, &[(2, &[1, 2, 3, 4])]);
    assert_same(&read(GenotypeFormat::Bgen, &phased, "", ""), &fifteenths(&["6", "20"]), "phased");
}

#[test]
fn fixed_width_pgen_with_dosages() {
    let record = [0b11_01_00, 0x00, 0x04, 0x00, 0x48, 0xff, 0xff];
    for (mode, phases) in [(3, &[][..]), (4, &[0, 0, 0, 1, 0, 0x80])] {
        // The header ends with a byte of provisional-REF flags.
        let header = [0x6c, 0x1b, mode, 2, 0, 0, 0, 3, 0, 0, 0, 0xc0, 1];
        let pgen = [&header[..], &record, phases, &record, phases].concat();
        let got = read(
            GenotypeFormat::Pgen,
            &pgen,
            "1 a 1 A C\r\n1 b 2 A C\r\n",
            "# note\n#IID\na\nb\nc",
        );
        assert_same(&got, &rows(&["0.0625 1.125 ."; 2]), "fixed width");
    }
}

#[test]
fn a_records_dosages_come_from_ds_then_hds_then_gp_then_gt() {
    let vcf = small_vcf(
        "a b c d",
        &[
            "1 1 A C GT:GP:HDS:DS 0/1:0,1,0:0.5,0.6:0.9 0/1:0,1,0:0.1,0.2 0/1:0.1,0.7,0.2 0/1",
            "1 2 A C HDS 0.25 0.25,. .,. 1,1",
            "1 3 A C,G GP 0,0.5,0,0,0.25,0.25 0.5,0.25,0.25 0,0,0,0,0,0 .",
            "1 4 A C GT:GP:HDS 0/0:1,0,0:0.1,0.2 0/1 ./.:0,1,0 1:0,1:1",
        ],
    );
    let expected = rows(&["0.9 1 1 1", "0.5 0.5 . 2", "0.75 0.5 . .", "0.75 0.5 . .", "0.3 1 . 2"]);
    assert_same(&read(GenotypeFormat::Vcf, vcf.as_bytes(), "", ""), &expected, "VCF");
}

#[test]
fn vcf_fields_in_their_rarer_forms() {
    let vcf = small_vcf(
        "a b c d",
        &[
            "1 1 A C GT:DP:DS 0/1 ./.:3:1e-3 1/1:.:. .:.:1.5",
            "1 2 A C DS:GT .5:0/0 -0:|0|1 2. nan:./1",
            "1 3 A C,G GT:DS 1/2:0.9,1.1 0/2:. 0/0:.,. 2:0,0.75",
            "1 4 A . GT 0/0 0 ./. 0|0",
        ],
    );
    let expected = rows(&["1 0.001 2 1.5", "0.5 0 2 .", "0.9 0 0 0", "1.1 1 0 1.5", "0 0 . 0"]);
    assert_same(
        &read(GenotypeFormat::Vcf, vcf.replace('\n', "\r\n").as_bytes(), "", ""),
        &expected,
        "VCF",
    );
}

#[test]
fn a_sample_reads_the_same_after_any_others() {
    const FORMATS: [&str; 7] = ["GT", "DS", "GT:DS", "GT:DP", "GT:DS:DP", "GT:GP:DS", "GT:HDS"];
    let mut random = fastrand::Rng::with_seed(3);
    let mut column = |format: &str| {
        let fields = format.split(':').map(|key| {
            let values: &[&str] = match key {
                "GT" => &["0/0", "0|1", "1|0", "1/1", "./.", ".", "1", "0/.", "|0|0"],
                "DS" => &["0", "1", ".", "0.5", "0.50", "0.123456", "0.1234567", "1e-3"],
                "GP" => &["0.1,0.2,0.7", "1,0,0", "."],
                "HDS" => &["0,1", "1", "."],
                _ => &["0", "12", "."],
            };
            (values[random.usize(..values.len())], random.u8(..12) > 0)
        });
        let kept = fields.enumerate().take_while(|&(place, (_, is_kept))| place == 0 || is_kept);
        Vec::from_iter(kept.map(|(_, (value, _))| value)).join(":")
    };
    let records = FORMATS.repeat(3).into_iter();
    let records = records.map(|it| (it, Vec::from_iter((0..300).map(|_| column(it)))));
    let records = Vec::from_iter(records);
    let rows_of = |records: &[(&str, Vec<String>)]| {
        let names = String::from_iter((0..records[0].1.len()).map(|it| format!("\ts{it}")));
        let mut file = format!(
            "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT{names}\n"
        );
        for (position, (format, columns)) in (1..).zip(records) {
            file += &format!("1\t{position}\t.\tA\tC\t.\t.\t.\t{format}\t{}\n", columns.join("\t"));
        }
        read(GenotypeFormat::Vcf, file.as_bytes(), "", "")
    };
    let alone = |(format, columns): &(&str, Vec<String>)| {
        columns.iter().map(|it| rows_of(&[(format, vec![it.clone()])])[0][0]).collect()
    };
    assert_same(&rows_of(&records), &Vec::from_iter(records.iter().map(alone)), "together");
}
