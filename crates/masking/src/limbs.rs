//! Implements wrapping two's-complement arithmetic on little-endian 64-bit limbs.

/// Selects addition or subtraction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sign {
    Plus,
    Minus,
}

/// Adds `term` to `total` or subtracts it, treating each slice as one number.
#[inline(always)]
pub(crate) fn add(total: &mut [u64], sign: Sign, term: &[u64]) {
    // Subtracting is adding the complement, plus one.
    let (flip, mut carry) = if sign == Sign::Minus { (u64::MAX, 1) } else { (0, 0) };
    for (limb, &term) in total.iter_mut().zip(term) {
        let sum = u128::from(*limb) + u128::from(term ^ flip) + carry;
        *limb = sum as u64;
        carry = sum >> 64;
    }
}

/// Adds `terms` to `totals` or subtracts them, word by word, where a word has `width` limbs.
#[inline(always)]
pub(crate) fn add_words(totals: &mut [u64], sign: Sign, terms: &[u64], width: usize) {
    let pairs = totals.iter_mut().zip(terms);
    match (width, sign) {
        (1, Sign::Plus) => pairs.for_each(|(total, term)| *total = total.wrapping_add(*term)),
        (1, Sign::Minus) => pairs.for_each(|(total, term)| *total = total.wrapping_sub(*term)),
        _ => (totals.chunks_exact_mut(width).zip(terms.chunks_exact(width)))
            .for_each(|(total, term)| add(total, sign, term)),
    }
}

/// Adds `factor * word` to `total`. The word is signed, and the total has one limb more.
pub(crate) fn add_product(total: &mut [u64], factor: u64, word: &[u64]) {
    let extension = if is_negative(word) { u64::MAX } else { 0 };
    let mut carry = 0;
    for (limb, &term) in total.iter_mut().zip(word.iter().chain([&extension])) {
        let sum = u128::from(*limb) + u128::from(factor) * u128::from(term) + carry;
        *limb = sum as u64;
        carry = sum >> 64;
    }
}

pub(crate) fn is_negative(word: &[u64]) -> bool {
    word.last().is_some_and(|top| top >> 63 == 1)
}
