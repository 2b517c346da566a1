# Frames over TLS, not gRPC

**Decision.** A link is length-prefixed postcard frames with heartbeats, over TLS 1.3 on pinned raw Ed25519 keys.
This was argued, not measured: no gRPC version was built, and nothing here says that it would be slower.

## What the nodes need

Sites only dial out, and then both ends speak freely. Over gRPC that is one endless bidirectional stream per site,
which uses none of its routing, deadlines or status codes. What we do need is not in it:

| need | gRPC (tonic) | frames |
|---|---|---|
| trust by the charter's keys | a certificate per key, or the same custom verifier under hyper | RFC 7250 raw keys: nothing to issue or expire |
| one encoding to sign, store and send | protobuf has no canonical bytes, so a second format beside it | postcard throughout |
| one total to 100 sites | encoded for each stream, or wrapped as opaque bytes | encoded once, shared |
| an epoch ends exactly when a link does | channels reconnect underneath | a link is one connection |
| megabytes in flight over 80 ms | two HTTP/2 windows and a message cap to raise | TCP's own window |

What we gave up: clients in other languages, schema evolution (the greeting refuses another version instead), and
passing through HTTP proxies. A site behind one needs a TCP tunnel. A large frame also delays the small ones behind it.

## Liveness

A timeout per message fails three ways, and each has a test on a paused clock:

- **A large frame on a slow link.** So liveness counts bytes, not frames.
- **Our own consumer is slow.** The inbound queue stops at 16 MiB, and then we do not read. Silence is counted only
  while we listen; our heartbeats still go out.
- **Our own process was paused.** It wakes to find every deadline passed, and would drop all its links, and with them
  every epoch. So silence is counted in ticks of our own timer, and missed ticks are not made up for.

## Small things that mattered

- A TLS 1.3 client finishes its handshake before the server has judged its key, so a wrong key would show as a reset,
  later. The server sends one byte after the handshake. That costs a round trip, and both ends name the wrong key.
- Closing a socket with bytes unread resets it, which can destroy our last message at the peer. A closed link goes on
  reading, and discards, for up to two seconds.
- When 256 handshakes are pending the *oldest* is dropped. Refusing the newest would let idle connections lock sites out.
- The key exchange is X25519, without a post-quantum part: rustls's `ring` provider has none, and nor have the masks.
