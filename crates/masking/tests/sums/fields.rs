//! Tests sums in narrow fields: totals are exact under any forecasts, and good forecasts save bytes.

use cofit_core::sum::{Fields, Forecast};
use cofit_masking::{Contribution, MaskError, Masked, NarrowSum, Residues};
use proptest::prelude::*;

use crate::{add, epochs, job, mask};

/// Returns a number that looks random, from 0 to `limit` - 1.
fn noise(seed: usize, limit: u64) -> i64 {
    let hash = blake3::hash(&seed.to_le_bytes());
    (u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) % limit) as i64
}

fn near(centre: i64, spread: f32, kind: u8) -> Forecast {
    Forecast::Near { centre, spread, kind }
}

/// Adds shares of each part's totals, which are far larger than the totals themselves. Checks the
/// results, and returns the size of an upload in each round.
fn upload_bytes(sites: usize, parts: &[Vec<(i64, Forecast)>]) -> Vec<usize> {
    let share = |site: usize, at: usize| noise(at * sites + site % sites, 1 << 50);
    let fields_of = |site: usize| {
        let mut all = Fields::default();
        for part in parts {
            all.append(Fields::from_iter(part.iter().enumerate().map(
                |(at, &(total, forecast))| {
                    (
                        share(site, at) - share(site + 1, at) + if site == 0 { total } else { 0 },
                        forecast,
                    )
                },
            )));
        }
        NarrowSum::new(all)
    };
    let (mut job, mut sums) =
        (job(&mut epochs(sites), 0), Vec::from_iter((0..sites).map(fields_of)));
    let mut sizes = Vec::new();
    loop {
        let total = add(&mask(&mut job, |site| sums[site].contribution()));
        let wire = postcard::to_stdvec(&total).unwrap();
        sizes.push(wire.len());
        let total: Masked = postcard::from_bytes(&wire).unwrap();
        let sites = sums.iter_mut().zip(&mut job);
        let results = Vec::from_iter(sites.map(|(sum, job)| {
            let (opened, saved) = job.unmask_for_saving(&total).unwrap();
            assert_eq!(sum.contribution().total_from_bytes(&saved).as_ref(), Some(&opened));
            sum.accept(opened)
        }));
        assert!(results.iter().all(|result| *result == results[0]));
        if let Some(totals) = &results[0] {
            assert!(totals.iter().eq(parts.iter().flatten().map(|(total, _)| total)));
            return sizes;
        }
    }
}

fn any_forecast() -> impl Strategy<Value = Forecast> {
    let centre = prop_oneof![-9..9i64, any::<i64>()];
    let spread = prop_oneof![0.0..100f32, any::<u32>().prop_map(f32::from_bits)];
    prop_oneof![
        1 => Just(Forecast::Any),
        1 => (any::<u64>(), 0..64).prop_map(|(limit, shift)| Forecast::AtMost(limit >> shift)),
        8 => (centre, spread, any::<u8>()).prop_map(|(centre, spread, kind)| near(centre, spread, kind)),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn totals_are_exact_under_any_forecasts(
        fields in prop::collection::vec((any::<i64>(), 2..64, any_forecast()), 0..100),
        copies in prop_oneof![1..3usize, Just(90)],
    ) {
        let part = Vec::from_iter(fields.into_iter().map(|(total, shift, f)| (total >> shift, f)));
        prop_assert!(upload_bytes(3, &vec![part; copies]).len() <= 5);
    }
}

#[test]
fn long_runs_of_proved_fields_share_values_and_stay_exact() {
    for limit in [0, 1, 15, 210, 16_128, 1 << 20, 1 << 62] {
        let run = |length: usize| {
            let total =
                move |at: usize| if at.is_multiple_of(3) { limit } else { (at as u64).min(limit) };
            (0..length).map(move |at| (total(at) as i64, Forecast::AtMost(limit)))
        };
        let part = Vec::from_iter(run(1001).chain([(7, near(0, 4.0, 0))]).chain(run(64)));
        assert_eq!(upload_bytes(3, &[part, run(63).collect()]).len(), 1);
    }
}

#[test]
fn a_wrap_that_its_block_misses_is_found_before_any_total_is_returned() {
    // This total is 0 modulo the width of any checksum.
    let mut part = vec![(0, near(0, 1.0, 0)); 1000];
    part[500].0 = 1 << 60;
    let sizes = upload_bytes(3, &[part]);
    assert!(sizes.len() == 2 && sizes[0] < 1500 && sizes[1] > 8000, "{sizes:?}");
}

#[test]
fn only_the_block_of_a_wrap_is_sent_again() {
    for (outlier, rounds) in [(15, 1), (-33, 2), (10_000, 2), (1 << 30 | 12_345 << 10, 3)] {
        let mut part = vec![(7, near(7, 1.0, 0)); 3000];
        part[1234].0 += outlier;
        let sizes = upload_bytes(4, &[part]);
        assert!(sizes.len() == rounds && sizes[1..].iter().all(|&size| size < 900), "{sizes:?}");
    }
}

#[test]
fn each_part_and_kind_gets_the_width_that_its_sample_shows() {
    // All claim one spread. Their totals take 4, 8 and 12 bits in half of the parts, and 2 fewer in the others.
    let part = |number: usize| {
        Vec::from_iter((0..6000).map(|at| {
            let half = 2 << (at % 3 * 4 + number % 2 * 2);
            (noise(at, 2 * half) - half as i64, near(0, 300.0, (at % 3) as u8))
        }))
    };
    let sizes = upload_bytes(3, &Vec::from_iter((0..30).map(part)));
    let bits = 8.0 * sizes.iter().sum::<usize>() as f64 / 180_000.0;
    assert!(sizes.len() <= 3 && bits < 7.0 + 2.0, "{bits} bits a field, in {sizes:?}");
}

#[test]
fn short_parts_learn_together_and_an_outlier_widens_nothing() {
    let mut parts =
        vec![Vec::from_iter((0..64).map(|at| (noise(at, 8) - 4, near(0, 3e3, at as u8)))); 999];
    // An odd number of blocks in each part puts every kind in the sample.
    parts.iter_mut().for_each(|part| part.extend([(0, near(0, 3e3, 0)); 32]));
    parts[0][5].0 = 40_000;
    let sizes = upload_bytes(3, &parts);
    let bits = 8.0 * sizes[1] as f64 / (999.0 * 96.0);
    assert!(sizes.len() == 2 && bits < 4.0, "{bits} bits a field, in {sizes:?}");
}

fn residues(values: [i64; 3], checksum: u128) -> Contribution {
    let values = values.map(|value| value as u64).into();
    Contribution::Residues(Residues { values, widths: vec![4, 4, 1], checksum })
}

/// A carry from one field into the next would count the sites whose value is negative.
#[test]
fn a_total_does_not_show_the_signs_of_its_terms() {
    for terms in [[3, 0, 0], [-1, -1, 5], [-7, 9, 1]] {
        let mut job = job(&mut epochs(3), 0);
        let total = add(&mask(&mut job, |site| residues([terms[site], 0, 1], 5)));
        assert!(job[0].unmask(&total) == Ok(residues([3, 0, 1], 15)));
    }
}

#[test]
fn no_flipped_bit_changes_a_field() {
    let (mut epochs, mut caught) = (epochs(2), 0);
    for bit in 0..8 * 72 {
        let mut job = job(&mut epochs, bit as u64);
        let mut wire =
            postcard::to_stdvec(&add(&mask(&mut job, |_| residues([1, -1, 0], 0)))).unwrap();
        *wire.iter_mut().nth_back(bit / 8).unwrap() ^= 1 << (bit % 8);
        match job[0].unmask(&postcard::from_bytes(&wire).unwrap()) {
            Ok(Contribution::Residues(total)) => assert_eq!(total.values, [2, 14, 0]),
            other => caught += usize::from(other == Err(MaskError::Tag)),
        }
    }
    assert_eq!(caught, 1 + 4 * (2 + 64), "every bit of the fields and of their tag");
}

#[test]
fn an_upload_is_decoded_only_if_its_layout_describes_it() {
    let decodes = |layout: &[(u8, u32)], limbs: usize| {
        let encoded = postcard::to_stdvec(&(2u8, layout, vec![0u8; 8 * (limbs + 3)])).unwrap();
        postcard::from_bytes::<Masked>(&encoded).is_ok()
    };
    assert!(decodes(&[(1, 65), (64, 2)], 4));
    let wrong: [&[(u8, u32)]; 6] = [
        &[(1, 64), (64, 2)],
        &[(64, 2), (1, 65)],
        &[(64, 2), (64, 2)],
        &[(0, 9), (64, 4)],
        &[(3, 0), (64, 4)],
        &[(128, 2)],
    ];
    assert!(!wrong.iter().any(|layout| decodes(layout, 4)));
}
