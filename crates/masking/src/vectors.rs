//! Replays the test vectors of `docs/protocol.md`. If these tests fail, the protocol has changed.
//!
//! The vectors were written by `tests/protocol_vectors.py`, which follows that document and shares
//! no code with this crate.

use cofit_core::sum::Forecast;
use cofit_core::{Digest, JobId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::secret::Secret;
use crate::*;

const VECTORS: &str = include_str!("../../../docs/protocol-vectors.json");

fn vectors() -> Value {
    serde_json::from_str(VECTORS).unwrap()
}

fn parse<T: DeserializeOwned>(wire: &Value) -> T {
    postcard::from_bytes(&hex::decode(wire.as_str().unwrap()).unwrap()).unwrap()
}

fn wire(value: &impl Serialize) -> Value {
    hex::encode(postcard::to_stdvec(value).unwrap()).into()
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap().iter()
}

fn contribution(kind: &Value, values: &Value) -> Contribution {
    let mut numbers = list(values).map(|number| number.as_str().unwrap());
    match kind.as_str() {
        None => Contribution::Residues(Residues {
            checksum: numbers.next().unwrap().parse().unwrap(),
            values: numbers.map(|value| value.parse().unwrap()).collect(),
            widths: serde_json::from_value(kind.clone()).unwrap(),
        }),
        Some("words") => Contribution::Words(numbers.map(|word| word.parse().unwrap()).collect()),
        _ => Contribution::Reals(numbers.map(|real| real.parse().unwrap()).collect()),
    }
}

/// Runs one site's key exchange with the recorded offers, or with `offers` in their place.
fn pair(
    vectors: &Value,
    site_index: usize,
    offers: Option<&Value>,
) -> Result<PairedExchange, MaskError> {
    let site = &vectors["sites"][site_index];
    let (exchange, offer) = KeyExchange::begin_with(
        &Identity::from_seed(parse(&site["identity_seed"])),
        parse(&vectors["context"]),
        &Secret::new(parse(&site["x25519_secret"])),
        Secret::new(parse(&site["ml_kem_seed"])),
        Secret::new(parse(&vectors["group_key"])),
    );
    assert_eq!(wire(&offer), site["offer"]);
    let members: Vec<_> = list(&vectors["sites"]).map(|site| parse(&site["identity"])).collect();
    let offers: Vec<_> = match offers {
        Some(offers) => list(offers).map(parse).collect(),
        None => list(&vectors["sites"]).map(|site| parse(&site["offer"])).collect(),
    };
    exchange.pair(site_index, &members, &offers)
}

/// Runs one site's job up to its upload in round `last`.
fn run_to(vectors: &Value, site_index: usize, last: usize) -> MaskingSession {
    let shares: Vec<_> =
        list(&vectors["sites"][site_index]["shares_received"]).map(parse).collect();
    let mut epoch = pair(vectors, site_index, None).unwrap().finish(&shares).unwrap();
    assert_eq!(epoch.id(), parse::<Digest>(&vectors["epoch"]));
    let job = vectors["ticket"].as_u64().unwrap();
    let mut session = epoch.start_job(JobId(job), parse(&vectors["subject"])).unwrap();
    for (number, round) in list(&vectors["rounds"]).enumerate().take(last + 1) {
        let upload =
            session.mask(contribution(&round["kind"], &round["contributions"][site_index]));
        assert_eq!(wire(&session.transcript()), round["header"]);
        assert_eq!(wire(&upload), round["uploads"][site_index]);
        if number < last {
            let unmasked = session.unmask(&parse(&round["total"])).unwrap();
            assert_eq!(unmasked, contribution(&round["kind"], &round["opened"]));
        }
    }
    session
}

#[test]
fn honest_sites_send_the_frozen_bytes() {
    let vectors = vectors();
    let sent = (0..3).map(|site_index| pair(&vectors, site_index, None).unwrap().shares());
    let shares = KeyShare::route(sent);
    for (site_index, site) in list(&vectors["sites"]).enumerate() {
        assert_eq!(Value::from_iter(shares[site_index].iter().map(wire)), site["shares_received"]);
        let session = run_to(&vectors, site_index, list(&vectors["rounds"]).count());
        assert_eq!(wire(&session.transcript()), vectors["transcript"]);
    }
    for round in list(&vectors["rounds"]) {
        let mut total: Masked = parse(&round["uploads"][0]);
        list(&round["uploads"]).skip(1).for_each(|upload| total.add(&parse(upload)).unwrap());
        assert_eq!(wire(&total), round["total"]);
    }
}

#[test]
fn an_exact_sum_of_fields_takes_the_frozen_rounds() {
    let vectors = vectors();
    let (fields, integer) = (&vectors["fields"], |number: &Value| number.as_i64().unwrap());
    let near = list(&fields["near"]).map(|pair| Forecast::Near {
        centre: integer(&pair[0]),
        spread: integer(&pair[1]) as f32,
        kind: 0,
    });
    let limit = Forecast::AtMost(integer(&fields["at_most"]) as u64);
    let forecasts = Vec::from_iter([limit].into_iter().chain(near));
    for (site_index, values) in list(&fields["values"]).enumerate() {
        let mut sum = NarrowSum::new(list(values).map(integer).zip(forecasts.clone()).collect());
        let run = |round: &Value| {
            let expected = contribution(&round["kind"], &round["contributions"][site_index]);
            assert_eq!(sum.contribution(), expected);
            sum.accept(contribution(&round["kind"], &round["opened"]))
        };
        let rounds = list(&vectors["rounds"]).filter(|round| round["kind"].is_array());
        assert_eq!(Vec::from_iter(rounds.map(run)), [None, Some(vec![2, 993, -317, 200])]);
    }
}

#[test]
fn corrupt_messages_give_the_frozen_errors() {
    let vectors = vectors();
    for case in list(&vectors["corrupt"]) {
        let error = if let Some(offers) = case.get("offers") {
            pair(&vectors, 0, Some(offers)).err()
        } else if let Some(shares) = case.get("shares") {
            pair(&vectors, 1, None).unwrap().finish(&Vec::from_iter(list(shares).map(parse))).err()
        } else {
            let round = case["round"].as_u64().unwrap() as usize;
            run_to(&vectors, 0, round).unmask(&parse(&case["total"])).err()
        };
        let error = format!("{error:?}");
        let expected = format!("Some({}", case["error"].as_str().unwrap());
        assert!(error.starts_with(&expected), "{}: {error}", case["what"]);
    }
}
