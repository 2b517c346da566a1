//! Records every message that leaves the sites in a run with faults, and searches the recording for
//! private data.
//!
//! The run has real `cofit` processes, mutual TLS, and a [`tap`] that holds everyone's keys. No key
//! reveals a site's plaintext vectors, so the run is repeated with [`unmasked`] gateways inside
//! this process, which record theirs. Both runs must give the same rows, bit for bit.
//!
//! The second run is also the positive control: its masks are off and its phenotype file is named
//! after a participant, so the search must find leaks in it. A release build cannot turn masks off,
//! so there this suite is empty.
#![cfg(debug_assertions)]

mod cluster;
mod cohort;
mod search;
mod tap;
mod unmasked;

use std::collections::BTreeSet;
use std::io::Write;

use cluster::Cluster;
use cohort::{SITES, measurements, sample_id};
use search::{Leak, Needles, leaks};
use tap::Sent;

const MODEL: &str = "--covar age,weight --site-intercepts";

/// Runs a freeze and scans through a cut link, an emptied disk, a lost site, and the errors that
/// are most likely to quote a file. Returns the results of the two scans that have any.
fn run_with_faults(cluster: &mut Cluster) -> [String; 2] {
    cluster.start_gateways();
    cluster.run("freeze --variants state/variants.tsv");

    cluster.tap.hold("b", 0);
    let whole = cluster.submit(&format!("--pheno disease {MODEL}"));
    cluster.tap.wait_until_held();
    cluster.tap.cut_and_hold("c", 2);
    cluster.tap.wait_until_held();
    cluster.kill("c");
    cluster.empty_disk("c");
    cluster.start("c");
    assert_eq!(cluster.final_state(&whole), "complete");

    cluster.tap.hold("f", 0);
    let reduced =
        cluster.submit(&format!("--pheno height {MODEL} --on-site-loss reduce --site-timeout 8s"));
    cluster.tap.wait_until_held();
    cluster.kill("f");
    assert_eq!(cluster.final_state(&reduced), "incomplete");
    cluster.start("f");

    make_mistakes(cluster);
    [whole, reduced].map(|scan| cluster.results(&scan))
}

/// Provokes errors about phenotype files and columns, whose messages might quote private data.
fn make_mistakes(cluster: &mut Cluster) {
    let (person, [age, ..]) = (sample_id("d", 7), measurements("d", 7));
    cluster.tap.hold("d", 0);
    let scan = cluster.submit(&format!("--pheno disease {MODEL} --site-timeout 8s"));
    cluster.tap.wait_until_held();
    cluster.kill("d");
    // Without its kept columns, the site must read the damaged file.
    cluster.empty_disk("d");
    cluster.add_to_phenotypes("d", &format!("{person}\t{age}\t1\t1\t1\n"));
    cluster.start("d");
    assert_ne!(cluster.final_state(&scan), "complete");

    // A short line may be a file that is still being copied, so it is waited for.
    let short = (format!("{person}\t{age}\n"), "incomplete");
    for (line, state) in [short, (format!("{person}\t{age} years, {person}\t1\t1\t1\n"), "failed")]
    {
        cluster.replace_in_phenotypes("d", &person, &line);
        let scan = cluster.submit(&format!("--pheno disease {MODEL} --site-timeout 8s"));
        assert_eq!(cluster.final_state(&scan), state, "{line}");
        let reason = cluster.reason(&scan);
        assert!(reason.contains("site d") && reason.contains(".tsv: line "), "{reason}");
    }
    cluster.add_to_phenotypes("d", "");
    let by_label = ["IID", "height"].map(|column| format!("disease --cat-covar {column}"));
    for mistake in ["IID", "age", "weigt", &by_label[0], &by_label[1], "disease --stratum age=1"] {
        let scan = cluster.submit(&format!("--pheno {mistake} {MODEL}"));
        assert_ne!(cluster.final_state(&scan), "complete", "{mistake}");
    }
}

#[test]
fn nothing_private_leaves_a_site_and_every_planted_leak_is_found() {
    let mut cluster = Cluster::init();
    let rows = run_with_faults(&mut cluster);
    cluster.check_that_all_passes_the_tap();
    let real = cluster.tap.take();
    let links: BTreeSet<_> = real.iter().map(|sent| sent.link).collect();
    assert!(links.len() >= SITES.len() + 4, "the dropouts did not happen");
    let words = search::limbs(&real).len();
    assert!(words > 200_000, "the recording has only {words} words of uploads");
    assert!(
        real.iter().any(|sent| !search::decompressed(&sent.bytes).is_empty()),
        "the recording lacks the compressed variant eligibility"
    );
    let on_one_group =
        rows[1].lines().filter(|row| row.contains("\tOK\t") && row.matches(',').count() == 2);
    assert!(on_one_group.count() > 1000, "the scan was not reduced");

    cluster.change_to_unmasked(&format!(
        "{} is {}.tsv",
        sample_id("a", 1),
        measurements("a", 1)[0]
    ));
    assert!(run_with_faults(&mut cluster) == rows, "the unmasked run gave different rows");
    let (leaky, needles) = (cluster.tap.take(), Needles::new(&cluster.plaintexts()));

    assert_eq!(leaks(&real, &needles), BTreeSet::new());
    let all = [Leak::SampleId, Leak::Measurement, Leak::PlainWord, Leak::RepeatedWord];
    assert_eq!(leaks(&leaky, &needles), all.into());
    one_stray_value_is_found(&real, &needles);
}

/// Checks that the search finds a single planted value at an unaligned offset, compressed or not.
fn one_stray_value_is_found(real: &[Sent], needles: &Needles) {
    let upload = real.iter().find(|sent| sent.upload().is_some()).unwrap();
    let [text, ..] = measurements("e", 3);
    let age: f64 = text.parse().unwrap();
    // A smaller word's varint has under eight bytes, and is not sought.
    let word =
        *needles.words.iter().find(|&&word| (word as i64).unsigned_abs() >= 1 << 49).unwrap();
    for (leak, stray) in [
        (Leak::SampleId, sample_id("e", 3).into_bytes()),
        (Leak::Measurement, text.into_bytes()),
        (Leak::Measurement, age.to_be_bytes().into()),
        (Leak::Measurement, ((age * 2f64.powi(50)) as i64).to_le_bytes().into()),
        (Leak::PlainWord, word.to_le_bytes().into()),
        (Leak::PlainWord, postcard::to_stdvec(&(word as i64)).unwrap()),
    ] {
        let padded = [&stray[..], &[0; 500]].concat();
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        gzip.write_all(&padded).unwrap();
        for bytes in [gzip.finish().unwrap(), zstd::encode_all(&padded[..], 3).unwrap(), padded] {
            let sent = Sent { bytes: [&[9, 2, 3], &bytes[..], &[4]].concat(), ..upload.clone() };
            assert_eq!(leaks(&[sent], needles), [leak].into());
        }
    }
    let mut longer = upload.clone();
    longer.bytes.push(0);
    assert!(leaks(&[upload.clone(), longer], needles).contains(&Leak::UploadSize));
}
