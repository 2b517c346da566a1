//! Tests key files, the text form of public keys, signatures and key rotation.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use cofit_core::Digest;
use cofit_masking::{Identity, KeyError, PublicKey};

#[test]
fn a_key_file_is_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys/site.key");
    let identity = Identity::generate();
    identity.save(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(Identity::generate().save(&path).is_err());
    assert_eq!(Identity::load(&path).unwrap().public(), identity.public());

    fs::write(&path, identity.public().to_string()).unwrap();
    assert!(matches!(Identity::load(&path), Err(KeyError::NotASecretKey { .. })));
}

#[test]
fn a_public_key_is_text_for_people_and_32_bytes_on_the_wire() {
    let key = Identity::generate().public();
    let json = serde_json::to_string(&key).unwrap();
    assert_eq!(json, format!("\"{key}\""));
    assert_eq!(serde_json::from_str::<PublicKey>(&json).unwrap(), key);
    assert_eq!(postcard::to_stdvec(&key).unwrap(), key.as_bytes());
    let low_order = format!("ed25519:01{}", "00".repeat(31));
    assert!(low_order.parse::<PublicKey>().is_err());
}

#[test]
fn a_signature_holds_for_one_key_and_one_digest() {
    let (identity, digest) = (Identity::generate(), Digest([7; 32]));
    let signature = identity.sign(&digest);
    assert!(identity.public().verify(&digest, &signature));
    assert!(!identity.public().verify(&Digest([8; 32]), &signature));
    assert!(!Identity::generate().public().verify(&digest, &signature));
    assert_eq!(identity.sign_tls(&digest.0), None);
}

#[test]
fn debug_output_holds_no_secret() {
    let printed = format!("{:?}", Identity::from_seed([0xab; 32]));
    assert!(!printed.contains("abab") && !printed.contains("171"), "{printed}");
}

#[test]
fn a_rotated_key_signs_as_another_and_keeps_its_keyed_digests() {
    let directory = tempfile::tempdir().unwrap();
    let (old, path) = (Identity::generate(), directory.path().join("site.key"));
    old.rotated().rotated().save(&path).unwrap();
    let new = Identity::load(&path).unwrap();
    let digest = |identity: &Identity| identity.keyed_digest("test", b"genotypes");
    assert_ne!(new.public(), old.public());
    assert_eq!(digest(&new), digest(&old));
    assert_ne!(digest(&Identity::generate()), digest(&old));
}

#[test]
fn only_a_rotated_key_is_a_rotation() {
    let identity = Identity::generate();
    assert!(identity.rotated().is_rotation_of(&identity));
    assert!(!Identity::generate().is_rotation_of(&identity));
}

#[test]
fn a_sealed_key_opens_only_whole_and_for_the_key_that_sealed_it() {
    let first = Identity::generate();
    let second = first.rotated();
    let third = second.rotated();
    for outgoing in [&first, &second] {
        let mut sealed = third.seal(outgoing);
        let opened = third.unseal(&sealed).unwrap();
        assert!(opened.public() == outgoing.public() && opened.is_rotation_of(outgoing));
        assert_eq!(opened.predecessor(), outgoing.predecessor());
        assert!(first.unseal(&sealed).is_none() && third.unseal(&sealed[..30]).is_none());
        sealed[80] ^= 1;
        assert!(third.unseal(&sealed).is_none());
    }
}
