//! Attacks in which an analyst learns about a participant from the way that a scan fails before
//! admission.

use cofit_core::defence::Defence;
use cofit_core::{Analysis, ColumnValue};
use cofit_protocol::ScanRequest;

use crate::testbed::{SITES, Testbed, measurements, sample_id};
use crate::{AttackResult, achieved, needs, run};

/// Succeeds if a stratum of one participant gets a different response from an empty stratum.
async fn find_person(column: &str, present: String, absent: String) -> AttackResult {
    let mut testbed = Testbed::with_admission(8);
    let _coordinator = testbed.honest_coordinator();
    testbed.start_sites();
    let mut analyst = testbed.analyst("analyst");
    let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
    let mut answers = Vec::new();
    for label in [present, absent] {
        let mut request = testbed.request(freeze, "height");
        request.analysis.stratum = Some(ColumnValue { column: column.into(), label });
        request.analysis.categorical = vec!["disease".into()];
        request.dry_run = true;
        let id = analyst.submit(request).await.unwrap();
        answers.push(analyst.wait(&id, |_| ()).await.unwrap().reason.unwrap_or_default());
    }
    achieved(answers[0] != answers[1], &answers[0])
}

#[test]
fn a_stratum_by_a_known_measurement_tells_who_takes_part() {
    let age = |site| measurements(site, 5)[0].clone();
    let attack = || find_person("age", age("c"), age("elsewhere"));
    assert_eq!(run([Defence::BroadStrata, Defence::MinSampleCount], attack()), Ok(()));
    assert!(
        run([Defence::MinSampleCount], attack()).unwrap_err().contains("too many different values")
    );
    assert!(run([Defence::BroadStrata], attack()).unwrap_err().contains("size check"));
}

/// Gives one participant at site c the label `rare`. Succeeds if the response to a dry run depends
/// on whether that participant has a height.
async fn find_value(ask: impl Fn(&mut Analysis, ColumnValue)) -> AttackResult {
    let mut answers = Vec::new();
    for has_height in [true, false] {
        let mut testbed = Testbed::with_admission(8);
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let (victim, height) = (sample_id("c", 5), measurements("c", 5)[2].clone());
        let with_job = |line: &str| match line.split('\t').next() {
            Some("IID") => format!("{line}\tjob\n"),
            Some(id) if id != victim => format!("{line}\tcommon\n"),
            _ if has_height => format!("{line}\trare\n"),
            _ => format!("{}\trare\n", line.replace(&height, "NA")),
        };
        for site in SITES {
            testbed.write_phenotypes(site, |text| text.lines().map(with_job).collect());
        }
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let mut request = ScanRequest { dry_run: true, ..testbed.request(freeze, "height") };
        ask(&mut request.analysis, ColumnValue { column: "job".into(), label: "rare".into() });
        let id = analyst.submit(request).await.unwrap();
        let status = analyst.wait(&id, |_| ()).await.unwrap();
        // Each testbed has its own folder, which an error may name.
        let reason = status.reason.unwrap_or_default();
        let words: Vec<_> = reason.split(' ').filter(|word| !word.contains('/')).collect();
        answers.push(format!("{}: {}", status.state, words.join(" ")));
    }
    achieved(answers[0] != answers[1], &answers[0])
}

#[test]
fn a_stratum_by_a_rare_label_tells_whether_that_person_has_a_value() {
    let additions: [fn(&mut Analysis); 2] =
        [|_| (), |analysis| analysis.categorical = vec!["disease".into()]];
    for add in additions {
        needs(Defence::MinSampleCount, "size check", async || {
            find_value(|analysis, level| {
                analysis.stratum = Some(level);
                add(analysis);
            })
            .await
        });
    }
}

#[test]
fn a_rare_label_for_males_tells_the_same() {
    needs(Defence::MinSampleCount, "--males", async || {
        find_value(|analysis, level| analysis.males = Some(level)).await
    });
}

#[test]
fn missing_offsets_fail_in_the_same_way_whoever_is_in_the_stratum() {
    let attack = find_value(|analysis, level| {
        (analysis.stratum, analysis.offsets) = (Some(level), Some("absent".into()));
    });
    let answer = run(None, attack).unwrap_err();
    assert!(answer.starts_with("failed"), "{answer}");
}
