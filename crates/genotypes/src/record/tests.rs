//! Property tests of the record format, on every instruction set that the CPU has.

use proptest::prelude::*;

use super::simd::InstructionSet;
use super::*;
use crate::{Dosages, MISSING};

fn encode(dosages: &Dosages) -> (Vec<u8>, RecordStats) {
    let mut bytes = Vec::new();
    let stats = RecordEncoder::default().encode(dosages, &mut bytes).unwrap();
    (bytes, stats)
}

fn values_of(dosages: &Dosages) -> Vec<Option<f64>> {
    let mut values = Vec::new();
    dosages.to_f64(&mut values);
    values.into_iter().map(|value| Some(value).filter(|value| !value.is_nan())).collect()
}

fn check_round_trip(dosages: &Dosages) {
    let (bytes, stats) = encode(dosages);
    // Whatever the buffer held before must not show through.
    let mut decoded = Dosages::Dense { codes: vec![7; 100], denominator: 9 };
    decode(&bytes, dosages.sample_count() as u32, &mut decoded).unwrap();
    assert_eq!(values_of(&decoded), values_of(dosages));
    assert_eq!(encode(&decoded), (bytes, stats));

    let called: Vec<f64> = values_of(dosages).into_iter().flatten().collect();
    let excess = called.iter().sum::<f64>() - called.len() as f64;
    if excess.abs() > 1e-9 {
        assert_eq!(stats.major_homozygote, if excess < 0.0 { 0 } else { 2 });
    }
    let is_carrier = |value: &&f64| (**value - f64::from(stats.major_homozygote)).abs() >= 0.5;
    assert_eq!(stats.missing as usize, dosages.sample_count() - called.len());
    assert_eq!(stats.carriers as usize, called.iter().filter(is_carrier).count());
}

/// Generates codes that range from nearly constant to all fractional, so that every bitmap and
/// every form of literals occurs.
fn quantised_codes() -> impl Strategy<Value = (Vec<u16>, u16)> {
    let weight = || prop::sample::select(vec![0u32, 0, 1, 30, 1000]);
    let denominators =
        prop::sample::select(vec![1u16, 2, 100, 127, 128, 255, 1000, 16_384, 32_767]);
    (denominators, [weight(), weight(), weight(), weight(), weight()]).prop_flat_map(
        |(one, weights)| {
            let code = (0..weights.iter().sum::<u32>().max(1), 0..=2 * one).prop_map(
                move |(draw, any)| {
                    let kind = (0..4).find(|&kind| draw < weights[..=kind].iter().sum());
                    kind.map_or(any, |kind| [0, one, 2 * one, MISSING][kind])
                },
            );
            (prop::collection::vec(code, 0..1500), Just(one))
        },
    )
}

proptest! {
    #[test]
    fn codes_round_trip_exactly((codes, denominator) in quantised_codes()) {
        check_round_trip(&Dosages::Dense { codes, denominator });
    }

    #[test]
    fn the_differing_samples_are_listed_exactly((codes, denominator) in quantised_codes()) {
        let (bytes, stats) = encode(&Dosages::Dense { codes: codes.clone(), denominator });
        let base = u16::from(stats.major_homozygote) * denominator;
        let (indices, own): (Vec<u32>, Vec<u16>) = (0..).zip(codes.iter().copied()).filter(|&(_, code)| code != base).unzip();
        match differing(&bytes, codes.len() as u32) {
            Some((listed, dosages)) => {
                prop_assert_eq!(differing_count(&bytes), Some(indices.len()));
                prop_assert_eq!(listed, indices);
                prop_assert_eq!(values_of(&dosages), values_of(&Dosages::Dense { codes: own, denominator }));
            }
            None => prop_assert!(codes.is_empty() || 2 * indices.len() > codes.len()),
        }
    }

    #[test]
    fn floats_round_trip_exactly((codes, denominator) in quantised_codes(), kind in 0..3usize) {
        let mut values = Vec::new();
        Dosages::Dense { codes, denominator }.to_f64(&mut values);
        let float = |value: f64| [value, f64::from(value as f32), 2.0 - f64::from(value as f32)][kind];
        let values: Vec<f64> = values.into_iter().map(float).collect();
        check_round_trip(&Dosages::Float(values.clone()));

        let (bytes, stats) = encode(&Dosages::Float(values.clone()));
        let mut expanded = vec![f64::from(stats.major_homozygote); values.len()];
        let others = values.iter().filter(|&&value| value != expanded[0]).count();
        let list = sparse_floats(&bytes, values.len() as u32);
        prop_assert_eq!(list.is_some(), bytes[0] == form::FLOAT && others * MIN_SAMPLES_PER_SPARSE_ENTRY <= values.len());
        if let Some((indices, own)) = list {
            indices.iter().zip(own).for_each(|(&sample, value)| expanded[sample as usize] = value);
            prop_assert_eq!(values_of(&Dosages::Float(expanded)), values_of(&Dosages::Float(values)));
        }
    }

    #[test]
    fn bytes_depend_on_the_values_alone((codes, denominator) in quantised_codes(), bitmap in 0..4usize) {
        let dense = encode(&Dosages::Dense { codes: codes.clone(), denominator });
        let base = fill_codes(0, denominator)[bitmap];
        let (indices, others) = (0..).zip(codes.iter().copied()).filter(|&(i, code)| code != base || i == 3).unzip();
        let sparse = Dosages::Sparse { sample_count: codes.len() as u32, base, indices, codes: others, denominator };
        prop_assert_eq!(&encode(&sparse), &dense);
        if denominator <= 10_000 {
            let codes = codes.iter().map(|&code| if code == MISSING { code } else { 3 * code }).collect();
            prop_assert_eq!(&encode(&Dosages::Dense { codes, denominator: 3 * denominator }), &dense);
        }
    }

    #[test]
    fn every_instruction_set_agrees((codes, _) in quantised_codes()) {
        let kept: Vec<u16> = codes.iter().copied().filter(|&code| code != 0).collect();
        let bits = |eight: &[u16]| eight.iter().rev().fold(0, |bits, &code| bits << 1 | u8::from(code != 0));
        let expected_mask: Vec<u8> = codes.chunks(8).map(bits).collect();
        for level in InstructionSet::available() {
            let (mut values, mut mask) = (codes.clone(), vec![0xaa; expected_mask.len()]);
            prop_assert_eq!(level.pack(&mut values, 0, &mut mask), kept.len());
            prop_assert_eq!((&values[..kept.len()], &mask), (&kept[..], &expected_mask));
            prop_assert!(level.unpack(&mut values.clone(), kept.len() + 1, 0, &mask).is_none());
            level.unpack(&mut values, kept.len(), 9, &mask).unwrap();
            let expected: Vec<u16> = codes.iter().map(|&code| if code == 0 { 9 } else { code }).collect();
            prop_assert_eq!(values, expected);
        }
    }

    #[test]
    fn every_instruction_set_merges_floats(calls in prop::collection::vec(prop::sample::select(vec![0, 1, 2, 3, 3, MISSING]), 0..99)) {
        let value = |(place, &call): (usize, &u16)| match call {
            portable::LITERAL_CODE => 0.01 * place as f64,
            MISSING => f64::NAN,
            _ => call.into(),
        };
        let expected: Vec<f64> = calls.iter().enumerate().map(value).collect();
        for level in InstructionSet::available() {
            let mut values: Vec<f64> = expected.iter().zip(&calls).filter(|(_, call)| **call == portable::LITERAL_CODE).map(|(&value, _)| value).collect();
            let literal_count = values.len();
            values.resize(calls.len(), 7.0);
            level.merge(&mut values, literal_count, &calls);
            prop_assert_eq!(values_of(&Dosages::Float(values)), values_of(&Dosages::Float(expected.clone())));
        }
    }

    #[test]
    fn decoding_in_steps_of_any_size_gives_the_same_codes((codes, denominator) in quantised_codes(), step in 1..9000usize, small: bool, padding in 0..300usize) {
        let (codes, step) = (codes.repeat(7), if small { 1 + step % 200 } else { step });
        let (mut bytes, _) = encode(&Dosages::Dense { codes: codes.clone(), denominator });
        bytes.resize(bytes.len() + padding, 0xff);
        for level in InstructionSet::available() {
            let Some(mut decoder) = quantised_decoder(&bytes, codes.len() as u32) else { continue };
            let mut got = vec![7; codes.len()];
            got.chunks_mut(step).for_each(|tile| decoder.state.next_codes(level, tile).unwrap());
            prop_assert!(decoder.next_codes(&mut [0]).is_none());
            let got = Dosages::Dense { codes: got, denominator: decoder.denominator() };
            prop_assert_eq!(values_of(&got), values_of(&Dosages::Dense { codes: codes.clone(), denominator }));
        }
    }

    #[test]
    fn damaged_records_never_panic((codes, denominator) in quantised_codes(), changes: [(prop::sample::Index, u8); 3], early: bool) {
        let sample_count = codes.len() as u32;
        let (mut bytes, _) = encode(&Dosages::Dense { codes, denominator });
        for (index, byte) in changes {
            let offset = index.index(if early { bytes.len().min(16) } else { bytes.len() });
            bytes[offset] = byte;
            let mut decoded = Dosages::default();
            if decode(&bytes, sample_count, &mut decoded).is_some() {
                prop_assert_eq!(values_of(&decoded).len(), sample_count as usize);
            }
        }
    }
}

#[test]
fn gaps_of_any_size_round_trip() {
    let wide = vec![0, 254, 510, 766, 66_301, 131_837, 199_999];
    let narrow = (0..1000).chain([1254, 1510, 1767, 199_999]).collect();
    for indices in [wide, narrow] {
        let codes = vec![1; indices.len()];
        check_round_trip(&Dosages::Sparse {
            sample_count: 200_000,
            base: 2,
            indices,
            codes,
            denominator: 1,
        });
    }
}

#[test]
fn impossible_dosages_are_refused() {
    let sparse = |base, indices| Dosages::Sparse {
        sample_count: 99,
        base,
        indices,
        codes: vec![1, 1],
        denominator: 1,
    };
    for dosages in [
        Dosages::Dense { codes: vec![0, 3], denominator: 1 },
        Dosages::Dense { codes: vec![0], denominator: 0 },
        Dosages::Dense { codes: vec![0], denominator: 32_768 },
        Dosages::Float(vec![2.0001]),
        Dosages::Float(vec![-1e-9]),
        Dosages::Float(vec![f64::INFINITY]),
        sparse(0, vec![5, 5]),
        sparse(0, vec![5, 99]),
        sparse(3, vec![5, 6]),
    ] {
        assert!(RecordEncoder::default().encode(&dosages, &mut Vec::new()).is_err(), "{dosages:?}");
    }
}
