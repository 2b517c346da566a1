//! Tests of building and auditing a model, and of the release log.

use super::*;
use crate::audit::audit;
use crate::model::{ChunkEntry, Manifest, ModelWriter, PooledCount, Release};

#[test]
fn every_count_pools_people_and_not_haplotypes() {
    let (folder, mut panel) = (TestFolder::new(), population(1, 150, 400, 3000));
    panel.iter_mut().flat_map(|record| &mut record.calls).for_each(|call| call[1] = call[0]);
    folder.build(&panel, 5).unwrap();
    let mut counts: Vec<PooledCount> = Vec::new();
    for block in folder.blocks() {
        counts.extend(block.states.iter().chain(block.edges.iter().map(|edge| &edge.count)));
        counts.extend(
            block.variants.iter().flat_map(|variant| &variant.pools).map(|pool| pool.minority),
        );
    }
    assert!(counts.len() > 1000);
    assert!(counts.iter().all(|count| count.people >= 5 && count.haplotypes == 2 * count.people));
    let carriers = |record: &TestVariant| record.calls.iter().filter(|call| call[0] == 1).count();
    let kept = panel.iter().filter(|record| (5..=145).contains(&carriers(record))).count();
    assert_eq!(audit(&folder.path("model"), Some(5)).unwrap().variants, kept as u64);
}

#[test]
fn the_model_does_not_depend_on_the_order_of_people_or_haplotypes() {
    let (first, second, mut panel) =
        (TestFolder::new(), TestFolder::new(), population(2, 150, 600, 3000));
    first.build(&panel, 5).unwrap();
    for record in &mut panel {
        record.calls = (0..150).map(|person| record.calls[person * 49 % 150]).collect();
        record.calls.iter_mut().step_by(2).for_each(|call| call.reverse());
    }
    crate::with_threads(1, || second.build(&panel, 5)).unwrap();
    assert!(
        std::fs::read(first.path("model")).unwrap() == std::fs::read(second.path("model")).unwrap()
    );
}

#[test]
fn a_second_release_of_anyone_is_refused_unless_overridden() {
    let (folder, everyone) = (TestFolder::new(), population(3, 240, 500, 30_000));
    let first = folder.build(&people(&everyone, 0..80), 5).unwrap();
    assert_eq!(folder.build(&people(&everyone, 0..80), 5).unwrap().digest, first.digest);
    assert_refused(folder.build(&people(&everyone, 0..80), 6), "second release");
    // One person in common, under another name and with the alleles the other way round.
    let mut overlapping = people(&everyone, 79..160);
    for record in &mut overlapping {
        record.alleles.reverse();
        record.calls.iter_mut().for_each(|call| *call = call.map(|allele| 1 - allele));
    }
    assert_refused(folder.build(&overlapping, 5), "in 1 people");
    assert_refused(folder.build(&people(&everyone[..30], 0..80), 5), "second release");
    assert_eq!(folder.model().manifest().digest(), first.digest);

    folder
        .build(&people(&everyone, 160..240), 5)
        .expect("other people, though their names are the same");
    let on_2 = |records: Vec<TestVariant>| -> Vec<_> {
        records.into_iter().map(|record| TestVariant { chromosome: "2", ..record }).collect()
    };
    assert_refused(folder.build(&on_2(people(&everyone, 0..80)), 5), "second release");
    folder.build(&on_2(population(4, 80, 500, 30_000)), 5).expect("another chromosome");
    folder.build_text(&vcf_text(&overlapping), 5, true).unwrap();
}

#[test]
fn a_release_that_cannot_be_compared_with_an_earlier_one_needs_the_override() {
    let (folder, everyone) = (TestFolder::new(), population(3, 80, 500, 30_000));
    folder.build(&everyone, 5).unwrap();
    let last = everyone.last().unwrap().position;
    let mut lifted = people(&everyone, 0..79);
    lifted.iter_mut().for_each(|record| record.position += last);
    assert_refused(folder.build(&lifted, 5), "to rule out an overlap");
    folder.build_text(&vcf_text(&lifted), 5, true).unwrap();
}

#[test]
fn the_audit_catches_each_planted_fault() {
    let folder = TestFolder::new();
    folder.build(&population(4, 150, 100, 3000), 5).unwrap();
    let audit_with = |plant: fn(&mut Block)| {
        let mut blocks = folder.blocks();
        plant(&mut blocks[1]);
        let (entry, bytes) = ChunkEntry::pack("1", &blocks);
        let mut writer = ModelWriter::create(&folder.path("planted"))?;
        writer.append(&bytes)?;
        let manifest = Manifest { people: 150, min_pool: 5, chunks: vec![entry] };
        writer.finish(&Release::sign(manifest, &Identity::generate()))?;
        audit(&folder.path("planted"), None)
    };
    audit_with(|_| ()).unwrap();
    assert_refused(audit_with(|block| block.states[0].people = 4), "a state has 4 people");
    assert_refused(audit_with(|block| block.states[0].haplotypes = 4), "a state claims");
    assert_refused(audit_with(|block| block.edges[0].count.people = 4), "an edge has 4 people");
    assert_refused(audit_with(|block| block.edges.truncate(1)), "take no edge");
    let lone_carrier = |block: &mut Block| {
        let minority = PooledCount { haplotypes: 1, people: 1 };
        block.variants[0].pools.push(crate::model::AllelePool {
            node: 0,
            mostly_alt: false,
            minority,
        });
    };
    assert_refused(audit_with(lone_carrier), "an allele count has 1 people");
    assert_refused(audit(&folder.path("model"), Some(6)), "not 6");
}

#[test]
fn no_byte_of_a_model_can_change_unnoticed() {
    let folder = TestFolder::new();
    folder.build(&population(5, 60, 20, 3000), 5).unwrap();
    let bytes = std::fs::read(folder.path("model")).unwrap();
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        std::fs::write(folder.path("changed"), changed).unwrap();
        assert!(audit(&folder.path("changed"), None).is_err(), "byte {at}");
    }
}

#[test]
fn invalid_panels_are_rejected_with_the_reason() {
    let (folder, panel) = (TestFolder::new(), population(6, 60, 20, 3000));
    let edited =
        |from: &str, to: &str| folder.build_text(&vcf_text(&panel).replacen(from, to, 1), 5, false);
    assert_refused(folder.build(&people(&panel, 0..20), 5), "too small");
    assert_refused(edited("0|1", "0/1"), "is unphased");
    assert_refused(edited("0|1", ".|."), "has no call");
    assert_refused(edited("\n1\t1000", "\n1\t9999"), "bcftools sort");
    assert_refused(edited("\n1\t4000", "\n2\t4000"), "more than one piece");
    assert_refused(edited("\n1\t1000", "\n7\t1000"), "genetic map does not");
    assert!(!folder.path("model").exists());
}
