//! Tests whole epochs: honest sites get the right totals, and tampering by the coordinator is
//! detected.

mod fields;

use cofit_core::{Digest, JobId};
use cofit_masking::Contribution::{Reals, Words};
use cofit_masking::*;

const CONTEXT: Digest = Digest([1; 32]);
const SUBJECT: Digest = Digest([2; 32]);

fn identities(sites: usize) -> Vec<Identity> {
    (0..sites).map(|site_index| Identity::from_seed([site_index as u8; 32])).collect()
}

fn members(sites: usize) -> Vec<PublicKey> {
    identities(sites).iter().map(Identity::public).collect()
}

fn begin(sites: usize) -> (Vec<KeyExchange>, Vec<Offer>) {
    identities(sites).iter().map(|identity| KeyExchange::begin(identity, CONTEXT)).unzip()
}

fn pair(sites: usize) -> Vec<PairedExchange> {
    let ((exchanges, offers), members) = (begin(sites), members(sites));
    let sites = exchanges.into_iter().enumerate();
    sites
        .map(|(site_index, exchange)| exchange.pair(site_index, &members, &offers).unwrap())
        .collect()
}

fn epochs(sites: usize) -> Vec<Epoch> {
    let paired = pair(sites);
    let shares = KeyShare::route(paired.iter().map(|site| site.shares()));
    paired.into_iter().zip(&shares).map(|(site, shares)| site.finish(shares).unwrap()).collect()
}

fn job(epochs: &mut [Epoch], job_id: u64) -> Vec<MaskingSession> {
    epochs.iter_mut().map(|epoch| epoch.start_job(JobId(job_id), SUBJECT).unwrap()).collect()
}

fn mask(job: &mut [MaskingSession], mine: impl Fn(usize) -> Contribution) -> Vec<Masked> {
    job.iter_mut().enumerate().map(|(site_index, session)| session.mask(mine(site_index))).collect()
}

fn add(uploads: &[Masked]) -> Masked {
    let mut total = uploads[0].clone();
    uploads[1..].iter().for_each(|upload| total.add(upload).unwrap());
    total
}

fn sum(job: &mut [MaskingSession], mine: impl Fn(usize) -> Contribution) -> Contribution {
    let total = add(&mask(job, mine));
    assert!(total.masks_cancel());
    let total = postcard::from_bytes(&postcard::to_stdvec(&total).unwrap()).unwrap();
    let revealed: Vec<_> = job.iter_mut().map(|session| session.unmask(&total).unwrap()).collect();
    revealed.into_iter().next().unwrap()
}

#[test]
fn totals_are_exact_for_any_length_and_number_of_sites() {
    for sites in [1, 2, 3, 14] {
        let mut job = job(&mut epochs(sites), 0);
        for length in [0, 1, 63, 64, 65, 511, 512, 513, 5000] {
            let word = |site_index: usize, at: i64| (at - 40) * (site_index as i64 + 1) * 1_000_003;
            let totals =
                (0..length).map(|at| (0..sites).map(|site_index| word(site_index, at)).sum());
            let totals: Vec<i64> = totals.collect();
            let words = |site_index| (0..length).map(move |at| word(site_index, at));
            assert_eq!(
                sum(&mut job, |site_index| Words(words(site_index).collect())),
                Words(totals.clone())
            );
            let eighth = |word: i64| word as f64 / 8.0;
            let reals = sum(&mut job, |site_index| Reals(words(site_index).map(eighth).collect()));
            assert_eq!(reals, Reals(totals.into_iter().map(eighth).collect()));
        }
    }
}

#[test]
fn words_keep_their_whole_range_and_never_wrap_silently() {
    let mut job = job(&mut epochs(3), 0);
    let extremes = |site_index: usize| Words(vec![[i64::MAX, i64::MAX, i64::MIN][site_index], -1]);
    assert_eq!(sum(&mut job, extremes), Words(vec![i64::MAX - 1, -3]));
    let total = add(&mask(&mut job, |_| Words(vec![i64::MAX / 2])));
    assert_eq!(job[0].unmask(&total), Err(MaskError::Tag));
}

#[test]
fn reals_are_rounded_only_once() {
    let mut job = job(&mut epochs(3), 0);
    let half_ulp = f64::EPSILON / 2.0;
    for (terms, total) in [
        ([1e70, 1e-60, -1e70], 1e-60),
        ([1.0, half_ulp, 0.0], 1.0),
        ([1.0, half_ulp, 1e-70], 1.0 + f64::EPSILON),
        ([-1.0, -half_ulp, -1e-70], -1.0 - f64::EPSILON),
        ([1.0, half_ulp, -1e-70], 1.0),
        ([1e-300, f64::MIN_POSITIVE / 2.0, -0.0], 0.0),
    ] {
        assert_eq!(
            sum(&mut job, |site_index| Reals(vec![terms[site_index]])),
            Reals(vec![total]),
            "{terms:?}"
        );
    }
}

proptest::proptest! {
    /// IEEE addition of two numbers is itself exact and rounded once, so it is an oracle.
    #[test]
    fn two_reals_add_as_ieee_does(
        significands in [-2.0..2.0f64, -2.0..2.0f64],
        exponent in -100..170i32,
        gap in -68..68i32,
    ) {
        let terms = [significands[0] * 2f64.powi(exponent), significands[1] * 2f64.powi(exponent + gap)];
        let total = sum(&mut job(&mut epochs(2), 0), |site_index| Reals(vec![terms[site_index]]));
        assert_eq!(total, Reals(vec![terms[0] + terms[1]]));
    }
}

#[test]
fn one_real_out_of_range_makes_the_whole_total_nan() {
    let mut job = job(&mut epochs(3), 0);
    for bad in [f64::NAN, f64::INFINITY, f64::MIN, 2f64.powi(240)] {
        let total =
            sum(&mut job, |site_index| Reals(vec![1.0, if site_index == 1 { bad } else { 2.0 }]));
        assert!(
            matches!(total, Reals(total) if total.len() == 2 && total.iter().all(|t| t.is_nan()))
        );
    }
    let largest = 2f64.powi(240).next_down();
    assert_eq!(sum(&mut job, |_| Reals(vec![largest])), Reals(vec![3.0 * largest]));
}

#[test]
fn neither_an_upload_nor_a_total_shows_a_word_or_repeats_one() {
    let mut seen = std::collections::BTreeSet::from([0]);
    for _restart in 0..2 {
        let mut epochs = epochs(3);
        for job_id in 0..2 {
            let mut job = job(&mut epochs, job_id);
            for _unrevealed_round in 0..2 {
                let mut vectors = mask(&mut job, |_| Words(vec![0; 1200]));
                vectors.push(add(&vectors));
                for vector in vectors {
                    let (_check, limbs) = vector.bytes().as_chunks().0.split_last().unwrap();
                    assert!(limbs.iter().all(|&limb| seen.insert(u64::from_le_bytes(limb))));
                }
            }
        }
    }
}

#[test]
fn masks_cancel_only_over_one_upload_from_each_site_for_one_header() {
    let mut epochs = epochs(3);
    let ones = |_| Words(vec![1; 4]);
    let now = mask(&mut job(&mut epochs, 1), ones);
    let other_job_id = mask(&mut job(&mut epochs, 2), ones);
    let other_epoch = mask(&mut job(&mut self::epochs(3), 1), ones);
    assert!(!add(&now[..2]).masks_cancel());
    for third in [&now[1], &other_job_id[2], &other_epoch[2]] {
        assert!(!add(&[now[0].clone(), now[1].clone(), third.clone()]).masks_cancel());
    }
    let mut split = job(&mut epochs[..2], 3);
    split.push(epochs[2].start_job(JobId(3), Digest([9; 32])).unwrap());
    let total = add(&mask(&mut split, ones));
    assert_eq!(split[0].unmask(&total), Err(MaskError::MasksRemain));
}

#[test]
fn a_site_that_has_missed_a_total_cannot_join_the_next_round() {
    let mut job = job(&mut epochs(3), 0);
    let total = add(&mask(&mut job, |_| Words(vec![1])));
    job[..2].iter_mut().for_each(|session| drop(session.unmask(&total).unwrap()));
    assert!(!add(&mask(&mut job, |_| Words(vec![1]))).masks_cancel());
}

#[test]
fn every_flipped_bit_of_a_total_is_caught() {
    let mut epochs = epochs(2);
    let mut job_ids = 0..;
    for (mine, bytes) in [(Words(vec![5, -5]), 40), (Reals(vec![-0.5]), 208)] {
        for bit in 0..8 * bytes {
            let mut job = job(&mut epochs, job_ids.next().unwrap());
            let total = add(&mask(&mut job, |_| mine.clone()));
            assert_eq!(total.size_bytes(), bytes);
            let mut wire = postcard::to_stdvec(&total).unwrap();
            *wire.iter_mut().nth_back(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(job[0].unmask(&postcard::from_bytes(&wire).unwrap()).is_err(), "bit {bit}");
        }
    }
}

#[test]
fn replayed_doubled_and_misshapen_totals_are_refused() {
    let mut job = job(&mut epochs(4), 0);
    let first = add(&mask(&mut job, |_| Words(vec![1; 8])));
    job.iter_mut().for_each(|session| drop(session.unmask(&first).unwrap()));
    assert_eq!(job[0].unmask(&first), Err(MaskError::NoPendingUpload));

    let mut second = add(&mask(&mut job, |_| Words(vec![1; 8])));
    assert_eq!(job[0].unmask(&first), Err(MaskError::Tag));
    assert_eq!(job[0].unmask(&second), Err(MaskError::NoPendingUpload));
    assert_eq!(job[1].unmask(&add(&[second.clone(), second.clone()])), Err(MaskError::Tag));
    for (site_index, other) in [(2, Words(vec![1; 7])), (3, Reals(vec![1.0; 7]))] {
        let other = self::job(&mut epochs(1), 0)[0].mask(other);
        assert_eq!(job[site_index].unmask(&other), Err(MaskError::Shape));
        assert_eq!(second.add(&other), Err(MaskError::Shape));
    }
}

#[test]
fn job_ids_must_increase() {
    let epoch = &mut epochs(1)[0];
    epoch.start_job(JobId(5), SUBJECT).unwrap();
    for job in [5, 4].map(JobId) {
        let refusal = epoch.start_job(job, SUBJECT).err();
        assert_eq!(refusal, Some(MaskError::StaleJobId { job, last: JobId(5) }));
    }
}

#[test]
fn a_key_exchange_refuses_offers_that_were_tampered_with() {
    let refusal = |tamper: &dyn Fn(&mut Vec<PublicKey>, &mut Vec<Offer>)| {
        let ((mut exchanges, mut offers), mut members) = (begin(3), members(3));
        tamper(&mut members, &mut offers);
        exchanges.remove(0).pair(0, &members, &offers).err().unwrap()
    };
    let offer = |seed, context| KeyExchange::begin(&Identity::from_seed([seed; 32]), context).1;
    let forged = MaskError::ForgedOffer { site_index: 2 };
    assert_eq!(refusal(&|_, offers| offers[2] = offer(77, CONTEXT)), forged);
    assert_eq!(refusal(&|_, offers| offers[2] = offer(2, SUBJECT)), forged);
    assert_eq!(refusal(&|_, offers| offers[0] = offer(0, CONTEXT)), MaskError::OwnOfferMissing);
    assert_eq!(refusal(&|members, _| members[2] = members[1]), MaskError::RepeatedMember);
    let short = MaskError::OfferCount { offers: 2, members: 3 };
    assert_eq!(refusal(&|_, offers| offers.truncate(2)), short);
}

#[test]
fn a_key_share_is_accepted_only_at_its_own_site_in_its_own_epoch() {
    let (mut paired, earlier) = (pair(4), pair(4));
    let shares = KeyShare::route(paired.iter().map(|site| site.shares()));
    let replayed = KeyShare::route(earlier.iter().map(|site| site.shares()));
    for wrong in [&replayed[3], &shares[3], &shares[0]] {
        let error = paired.pop().unwrap().finish(wrong).err();
        assert_eq!(error, Some(MaskError::ForgedShare { site_index: 0 }));
    }
}

#[test]
fn an_upload_is_decoded_only_if_it_has_whole_words_and_a_trailer() {
    let upload = mask(&mut job(&mut epochs(3), 0), |_| Reals(vec![1.0])).remove(0);
    let (kind, whole) = (postcard::to_stdvec(&upload).unwrap()[0], upload.bytes());
    let decodes = |length: &usize| {
        let encoded = postcard::to_stdvec(&(kind, &whole[..*length])).unwrap();
        postcard::from_bytes::<Masked>(&encoded).is_ok()
    };
    assert!(decodes(&whole.len()));
    // A real number takes several limbs of eight bytes.
    assert!(![0, whole.len() - 1, whole.len() - 8].iter().any(decodes));
}
