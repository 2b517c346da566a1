"""The secure sum of docs/protocol.md in plain integers, sharing no code with cofit.

Prints docs/protocol-vectors.json, which crates/masking replays.
"""

import json
from fractions import Fraction
from functools import cache

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from kyber_py.ml_kem import ML_KEM_768

SITE_INDICES = range(3)
CONTEXT, SUBJECT, GROUP_KEY, TICKET = b"\xc0" * 32, b"\x5b" * 32, b"\x6b" * 32, 300
IDENTITIES = [Ed25519PrivateKey.from_private_bytes(bytes([0x10 + s]) * 32) for s in SITE_INDICES]
SECRETS = [bytes([0x20 + s]) * 32 for s in SITE_INDICES]
KEM_SEEDS = [bytes([0x30 + s]) * 32 for s in SITE_INDICES]
MASK, PAD, COEFFICIENTS = range(3)
WORD_BYTES = {"words": 8, "reals": 64}
# An exact sum of fields. Its forecasts are a count of at most 3, and then centres with spreads. The last total wraps.
FIELD_LIMIT, FORECASTS = 3, [(1000, 2), (-50, 100), (0, 1)]
FIELDS = [[1, 2**40, -7, 200], [0, 990 - 2**40, -400, -(2**50)], [1, 3, 90, 2**50]]
ROUNDS = [
    ("words", [[1, -2, 2**62], [10, -20, 2**62 - 1], [100, 5, -7]]),
    ("reals", [[1e70, 0.1], [1e-60, 0.2], [-1e70, -0.6]]),
    ("words", [[1, -2, 2**62], [10, -20, 2**62 - 1], [100, 5, -7]]),
    ("words", [[], [], []]),
]


def digest(domain, *parts):
    return blake3(b"".join(parts), derive_key_context=f"cofit 1 {domain}").digest()


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def little(number, size):
    return (number % 256**size).to_bytes(size, "little")


def integers(data, size):
    return [int.from_bytes(data[at : at + size], "little") for at in range(0, len(data), size)]


def public(key):
    return key.public_key().public_bytes_raw()


def sized(data):
    return varint(len(data)) + data


def kem_seed(site_index):
    return blake3(KEM_SEEDS[site_index], derive_key_context="cofit 1 ML-KEM key").digest(64)


FRESH = [X25519PrivateKey.from_private_bytes(secret) for secret in SECRETS]
KEMS = [MLKEM768PrivateKey.from_seed_bytes(kem_seed(s)) for s in SITE_INDICES]


def offer(site_index, key, signer=None, context=CONTEXT, kem_key=None):
    keys = key + sized(kem_key or public(KEMS[site_index]))
    statement = digest("offer", context, public(IDENTITIES[site_index]), keys)
    return keys + sized((signer or IDENTITIES[site_index]).sign(statement))


OFFERS = [offer(s, public(FRESH[s])) for s in SITE_INDICES]
FRESH_KEYS = [public(FRESH[s]) + sized(public(KEMS[s])) for s in SITE_INDICES]
EPOCH = digest("epoch", CONTEXT, varint(3), *map(public, IDENTITIES), varint(3), *FRESH_KEYS)


@cache
def ciphertext(a, b):
    """Only kyber-py encapsulates with given randomness. A second library then decapsulates."""
    message = digest("ML-KEM message", KEM_SEEDS[a], little(b, 4))
    return ML_KEM_768._encaps_internal(public(KEMS[b]), message)[1]


def shared_key(purpose, a, b):
    a, b = sorted((a, b))
    info = f"cofit 1 {purpose} key".encode() + little(a, 4) + little(b, 4)
    secrets = KEMS[b].decapsulate(ciphertext(a, b)) + FRESH[a].exchange(FRESH[b].public_key())
    return HKDF(SHA256(), 32, EPOCH, info).derive(secrets)


def share(a, b, signer=None, sealed_for=None):
    sealed = b"\0"
    if a == 0:
        cipher = ChaCha20Poly1305(shared_key("sealing", 0, sealed_for or b))
        sealed = b"\1" + cipher.encrypt(bytes(12), GROUP_KEY, EPOCH)
    statement = digest("key share", EPOCH, varint(a), varint(b), sized(ciphertext(a, b)))
    signature = (signer or IDENTITIES[a]).sign(statement)
    return (sized(ciphertext(a, b)) + sealed + sized(signature)).hex()


def stream(secret, purpose, header, size, first_block=0):
    key = blake3(bytes([purpose]) + header, key=secret).digest(16)
    blocks = (little(first_block + block, 8) + header[:8] for block in range(size // 16 + 1))
    return Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(b"".join(blocks))[:size]


def noise(secret, purpose, header, words, size):
    """A stream as a vector: the words, the tag and the check word."""
    trailer = stream(secret, purpose, header, size + 16, first_block=2**63)
    body = integers(stream(secret, purpose, header, words * size), size)
    return body + integers(trailer[:-8], size + 8) + integers(trailer[-8:], 8)


def add(*vectors):
    return [sum(column) for column in zip(*vectors, strict=True)]


def upload(site_index, header, words, size):
    coefficients = integers(stream(GROUP_KEY, COEFFICIENTS, header, 8 * len(words)), 8)
    vector = words + [sum(c * word for c, word in zip(coefficients, words)), 0]
    return masked(site_index, vector, lambda *keys: noise(*keys, header, len(words), size))


def masked(site_index, vector, noise_of):
    if site_index == 0:
        vector = add(vector, noise_of(GROUP_KEY, PAD)[:-1] + [0])
    for peer in set(SITE_INDICES) - {site_index}:
        mask = noise_of(shared_key("pair", site_index, peer), MASK)
        vector = add(vector, [word if site_index < peer else -word for word in mask])
    return vector


def limbs(kind, vector):
    *words, tag, check = vector
    size = WORD_BYTES[kind]
    return b"".join(little(word, size) for word in words) + little(tag, size + 8) + little(check, 8)


def wire(kind, vector):
    data = limbs(kind, vector)
    return (varint(kind == "reals") + varint(len(data)) + data).hex()


def encode(kind, values):
    return values if kind == "words" else [int(Fraction(value) * 2**256) for value in values] + [0]


def decode(kind, words):
    return words if kind == "words" else [float(Fraction(word, 2**256)) for word in words[:-1]]


def checksum_coefficient(place):
    z = (place + 1) * 0x9E3779B97F4A7C15 % 2**64
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    z = (z ^ z >> 27) * 0x94D049BB133111EB % 2**64
    return z ^ z >> 31 | 1


def residues(values, failed_tries):
    """A site's values, widths and checksum for one try at FIELDS."""
    count, *block = values
    widths = [(16 * spread).bit_length() + 1 + 10 * failed_tries for _, spread in FORECASTS]
    widest = widths.index(max(widths))
    block[widest] += sum(checksum_coefficient(k) * x for k, x in enumerate(block) if k != widest)
    widths[widest] += 16
    if failed_tries:
        return block, widths, 0
    checksum = sum(checksum_coefficient(k) * x for k, x in enumerate(values))
    return [count, *block], [FIELD_LIMIT.bit_length(), *widths], checksum


def packed_upload(site_index, header, runs, values, widths, checksum):
    """Returns the fields in their order on the wire, with unused bits as a field, and then the trailer."""
    coefficients = integers(stream(GROUP_KEY, COEFFICIENTS, header, 8 * len(values)), 8)
    scaled = [x << max(widths) - width for x, width in zip(values, widths)]
    tag = [sum(x for x, c in zip(scaled, coefficients) if c >> k & 1) for k in range(64)]
    fields = list(zip(values + tag, widths + [max(widths)] * 64))
    vector = [x for width, _ in runs for x in [x for x, w in fields if w == width] + [0]]
    sizes = field_sizes(runs)

    def packed_noise(secret, purpose):
        *words, for_checksum, for_check = noise(secret, purpose, header, sum(sizes) // 64, 8)
        bits = sum(word << 64 * k for k, word in enumerate(words))
        return [bits >> sum(sizes[:k]) for k in range(len(sizes))] + [for_checksum, for_check]

    return masked(site_index, vector + [checksum, 0], packed_noise)


def field_sizes(runs):
    return [size for width, count in runs for size in [width] * count + [-width * count % 64]]


def packed_limbs(runs, vector):
    *fields, checksum, check = vector
    sizes = field_sizes(runs)
    bits = sum(x % 2**size << sum(sizes[:k]) for k, (x, size) in enumerate(zip(fields, sizes)))
    return little(bits, sum(sizes) // 8) + little(checksum, 16) + little(check, 8)


def packed_round(transcript, number, failed_tries):
    """Returns one round of the sum of FIELDS, the transcript after it, and that total with a top bit flipped."""
    mine = [residues(values, failed_tries) for values in FIELDS]
    widths = mine[0][1]
    with_tag = widths + [max(widths)] * 64
    runs = [(width, with_tag.count(width)) for width in sorted(set(with_tag))]
    kind = varint(2) + varint(len(runs)) + b"".join(bytes([w]) + varint(n) for w, n in runs)
    header = digest(
        "header", transcript, varint(number), kind, varint(sum(field_sizes(runs)) // 64)
    )
    uploads = [packed_upload(s, header, runs, *mine[s]) for s in SITE_INDICES]
    total = add(*uploads)

    def as_wire(vector):
        return (kind + sized(packed_limbs(runs, vector))).hex()

    def as_text(values, checksum, sizes):
        return [repr(x % 2**size) for x, size in zip([checksum, *values], [128, *sizes])]

    described = {
        "kind": widths,
        "contributions": [as_text(x, checksum, [64] * len(x)) for x, _, checksum in mine],
        "header": header.hex(),
        "uploads": list(map(as_wire, uploads)),
        "total": as_wire(total),
        "opened": as_text(add(*(m[0] for m in mine)), sum(m[2] for m in mine), widths),
    }
    transcript = digest("transcript", header, digest("total", packed_limbs(runs, total)))
    return described, transcript, as_wire([total[0] + 2 ** (runs[0][0] - 1), *total[1:]])


def run():
    transcript, rounds, all_uploads = digest("job", EPOCH, varint(TICKET), SUBJECT), [], []
    for number, (kind, contributions) in enumerate(ROUNDS):
        plain = [encode(kind, values) for values in contributions]
        shape = varint(kind == "reals") + varint(len(plain[0]))
        header = digest("header", transcript, varint(number), shape)
        uploads = [upload(s, header, plain[s], WORD_BYTES[kind]) for s in SITE_INDICES]
        transcript = digest("transcript", header, digest("total", limbs(kind, add(*uploads))))
        all_uploads.append(uploads)
        rounds.append(
            {
                "kind": kind,
                "contributions": [list(map(repr, values)) for values in contributions],
                "header": header.hex(),
                "uploads": [wire(kind, vector) for vector in uploads],
                "total": wire(kind, add(*uploads)),
                "opened": list(map(repr, decode(kind, add(*plain)))),
            }
        )
    return rounds, all_uploads, transcript


def corrupt(uploads):
    """What the site at index 0 must refuse or, for key shares, the site at index 1."""

    def offers(what, error, site_index, replacement):
        tampered = [(replacement if s == site_index else OFFERS[s]).hex() for s in SITE_INDICES]
        return {"what": what, "offers": tampered, "error": error}

    def shares(what, error, *received):
        return {"what": what, "shares": list(received), "error": error}

    def total(what, error, number, *vectors):
        vector = wire(ROUNDS[number][0], add(*vectors))
        return {"what": what, "round": number, "total": vector, "error": error}

    key, first = public(FRESH[2]), uploads[0]
    return [
        offers("another signer", "ForgedOffer", 2, offer(2, key, signer=IDENTITIES[1])),
        offers("another context", "ForgedOffer", 2, offer(2, key, context=SUBJECT)),
        offers("a key of low order", "WeakOffer", 2, offer(2, bytes(32))),
        offers("our own offer from another epoch", "OwnOfferMissing", 0, offer(0, key)),
        offers("a malformed ML-KEM key", "WeakOffer", 2, offer(2, key, kem_key=b"\xff" * 1184)),
        shares("another site's share", "ForgedShare", share(0, 2)),
        shares("a share by another signer", "ForgedShare", share(0, 1, signer=IDENTITIES[2])),
        shares("no share", "ForgedShare"),
        shares("another site's group key", "ForgedGroupKey", share(0, 1, sealed_for=2)),
        total("an upload missing", "MasksRemain", 0, *first[:2]),
        total("an upload twice", "MasksRemain", 0, *first, first[1]),
        total("every upload twice", "Tag", 0, *first, *first),
        total("one added to a word", "Tag", 0, *first, [1, 0, 0, 0, 0]),
        total("a word's top bit flipped", "Tag", 0, *first, [0, 2**63, 0, 0, 0]),
        total("a word cut off", "Shape", 0, add(*first)[1:]),
        total("a real's top bit flipped", "Tag", 1, *uploads[1], [2**511, 0, 0, 0, 0]),
        total("an equal total replayed from round 0", "Tag", 2, *first),
    ]


def vectors():
    rounds, uploads, transcript = run()
    flipped = []
    for failed_tries in range(2):
        case = {"what": "a field's top bit flipped", "round": len(rounds), "error": "Tag"}
        described, transcript, case["total"] = packed_round(transcript, len(rounds), failed_tries)
        rounds.append(described)
        flipped.append(case)
    sites = [
        {
            "identity_seed": IDENTITIES[s].private_bytes_raw().hex(),
            "identity": public(IDENTITIES[s]).hex(),
            "x25519_secret": SECRETS[s].hex(),
            "offer": OFFERS[s].hex(),
            "ml_kem_seed": KEM_SEEDS[s].hex(),
            "shares_received": [share(earlier, s) for earlier in range(s)],
        }
        for s in SITE_INDICES
    ]
    return {
        "context": CONTEXT.hex(),
        "group_key": GROUP_KEY.hex(),
        "sites": sites,
        "epoch": EPOCH.hex(),
        "ticket": TICKET,
        "subject": SUBJECT.hex(),
        "rounds": rounds,
        "transcript": transcript.hex(),
        "fields": {"at_most": FIELD_LIMIT, "near": list(map(list, FORECASTS)), "values": FIELDS},
        "corrupt": corrupt(uploads) + flipped,
    }


if __name__ == "__main__":
    print(json.dumps(vectors(), indent=1))
