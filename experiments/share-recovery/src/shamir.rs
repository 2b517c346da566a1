//! Shamir's sharing over the scalars of Curve25519. Seat `s` holds the polynomial's value at `s + 1`.

use curve25519_dalek::Scalar;

pub fn random() -> Scalar {
    let mut bytes = [0; 64];
    getrandom::fill(&mut bytes).expect("the operating system has randomness");
    Scalar::from_bytes_mod_order_wide(&bytes)
}

fn point(seat: usize) -> Scalar {
    Scalar::from(seat as u64 + 1)
}

pub fn split(secret: Scalar, threshold: usize, seats: usize) -> Vec<Scalar> {
    let coefficients: Vec<_> = (1..threshold).map(|_| random()).chain([secret]).collect();
    let value = |x| coefficients.iter().fold(Scalar::ZERO, |value, c| value * x + c);
    (0..seats).map(point).map(value).collect()
}

/// Lagrange weights, which serve for every secret that the same seats hold shares of.
pub fn weights(seats: &[usize]) -> Vec<Scalar> {
    let weight = |&seat: &usize| {
        let others = seats.iter().filter(|&&other| other != seat).map(|&other| point(other));
        let gaps: Scalar = others.clone().map(|x| x - point(seat)).product();
        others.product::<Scalar>() * gaps.invert()
    };
    seats.iter().map(weight).collect()
}
