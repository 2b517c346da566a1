# Formats that outlive a release

## The problem

Release 0.1.0 stored its records as the postcard encoding of the live structs. postcard encodes by position, so one
more field in `Analysis` made every earlier request undecodable, and the coordinator then called the ledger
untrustworthy. Signatures make it worse than an ordinary migration: a record cannot be rewritten in a new layout,
because the sites that signed it may have left.

## What was chosen

- **A mark that no old value can start with.** Versioned bytes start with `80 00`, an overlong varint that postcard
  never writes. Every value that 0.1.0 stored on its own starts with a length, a number, an enum or zstd's magic, so
  unmarked bytes are format 1 without any guessing. Requests start with a random nonce, but were stored only inside events.
- **The version is in the hash domain.** Signed bytes therefore cannot be passed off as another format's.
- **Frozen mirror types.** `format1/types.rs` repeats 0.1.0's layouts and names no live type. A new field then costs one
  default in one conversion, and the compiler points to the place.
- **Outlines.** An old plan or freeze is converted only to what a reader needs. A full conversion would have had to
  invent values for the new null model and the new disclosure checks, only to let a scan continue that can be
  submitted again. It would also have mixed Wald and likelihood-ratio rows in one scan.
- **A converted request keeps its original bytes.** Its digest is theirs, but only while they still convert to the
  request beside them, so nobody can attach an old signature to another request.

A self-describing encoding such as CBOR was considered and not tried. It tolerates added fields, but 0.1.0's bytes would
still need their own reader, and a signature needs one canonical encoding.

## Noticing a change

A test compares the definitions of all stored types with a text snapshot. It reads them from the source. Tracing the
compiled types with `serde-reflection` was the first idea, and was dropped untried: it builds values to learn their shape,
which decoders that check their input reject, and it must be given each private enum by name. The price is that a
mere renaming also changes the snapshot. Stopped consortia from each release then test the readers themselves.

## What was wrong at first

- The mirror of a public key was a byte string with a length, while 0.1.0 wrote 32 bare bytes. Mirrors must be checked
  against real old data, which is what the fixture is for.
- An event from a newer release was reported as damage, with the advice to restore a backup. Following that advice
  would have lost results. It now has its own message.
- 0.1.0 never stored the number of cases. Its plan has the outcome's pooled mean, which gives the count exactly.
