//! The encodings that the store does not use. Each decodes to one 16-bit code per person.

use bytemuck::{cast_slice, cast_slice_mut};

pub struct Rival {
    pub name: &'static str,
    pub encode: fn(&[u16]) -> Vec<u8>,
    pub decode: fn(&[u8], &mut [u16]),
}

pub const RIVALS: [Rival; 4] = [
    Rival {
        name: "dense words",
        encode: |codes| cast_slice(codes).to_vec(),
        decode: |bytes, codes| cast_slice_mut(codes).copy_from_slice(bytes),
    },
    Rival { name: "sparse pairs", encode: encode_pairs, decode: decode_pairs },
    Rival { name: "words, zstd 1", encode: |codes| compress(codes, 1), decode: decompress },
    Rival { name: "words, zstd 6", encode: |codes| compress(codes, 6), decode: decompress },
];

/// The commoner of code 0 and the largest code; then for everyone else a gap and a code.
fn encode_pairs(codes: &[u16]) -> Vec<u8> {
    let top = codes.iter().copied().filter(|&code| code != u16::MAX).max().unwrap_or(0);
    let count = |value| codes.iter().filter(|&&code| code == value).count();
    let base = if count(top) > count(0) { top } else { 0 };
    let (mut words, mut gap) = (vec![base], 0);
    for &code in codes {
        if code != base || gap == u16::MAX {
            words.extend([std::mem::take(&mut gap), code]);
        } else {
            gap += 1;
        }
    }
    cast_slice(&words).to_vec()
}

fn decode_pairs(bytes: &[u8], codes: &mut [u16]) {
    codes.fill(u16::from_le_bytes([bytes[0], bytes[1]]));
    let mut person = 0;
    for &[a, b, c, d] in bytes[2..].as_chunks().0 {
        person += usize::from(u16::from_le_bytes([a, b]));
        codes[person] = u16::from_le_bytes([c, d]);
        person += 1;
    }
}

fn compress(codes: &[u16], level: i32) -> Vec<u8> {
    zstd::bulk::compress(cast_slice(codes), level).expect("compressing in memory cannot fail")
}

fn decompress(bytes: &[u8], codes: &mut [u16]) {
    zstd::bulk::decompress_to_buffer(bytes, cast_slice_mut(codes)).expect("we compressed it");
}
