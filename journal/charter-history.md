# The charter's history

## The problem

Release 0.1.0 checked every record against today's charter, and nodes connected only if their charters were
identical. Changing the sites made every earlier scan unreadable, and adding an analyst stopped all reading until the
last site had restarted.

## The design

The charter file holds all its editions as a hash chain, so one file is both the present rules and all that a reader
needs. Nodes compare only the first edition. Epochs are bound to the name, groups and rules, and not to keys or
analysts, so sites on different editions still work together.

The hash covers each edition's TOML values, and not the Rust struct. The struct changed twice while this release was
being written, and each change would have broken the chain.

## Who may sign an amendment

There are three decisions, and no single signer suits them all.

| decision | made by | why not someone else |
|---|---|---|
| what a site enforces | its operator, or an approver if the site delegates | A majority of other sites could otherwise add an analyst who queries this site's participants. |
| which keys a reader trusts | half of the sites of the last trusted edition | Sites sign the results, so an approver who could name their keys could forge rows. All sites would be safer, but one that has gone for good would block its own removal. |
| what a coordinator serves | its operator, the ledger, or half of the sites | A coordinator is not trusted, so this needs no signature. The sites' copies restore a revocation that a backup lacks. |

Half, and not a majority, lets one of two equal groups go on when the other has vanished. Two halves could then show
two readers different chains, but each half can already sign results of its own.

## Options that lost

- **Restarting the process on a change.** It needs no new code path. But a coordinator that starts together with most
  gateways must hear from every site before it serves, so one absent site would stop all reading.
- **Switching keys when the charter does.** A site that had not yet accepted the edition would reject the new key's
  offers, and scans would wait for the slowest operator. So a node keeps its old key until every site has endorsed the
  new one, and the old key stops working when the new one first signs.
- **Dealing the groups again when a site joins.** Totals over two divisions of the same sites can be subtracted.
  Groups are only extended or merged.
- **Patching a running session.** A gateway instead reconnects on each edition. That costs one new epoch, and nothing
  verified under an earlier edition stays in a cache.

## Expiry

The deadline is covered by the signature but not by the digest, so signing a request again keeps its id. Sites check
it only when they first see a request. Checking it on every job would have stopped long, held and resumed scans.

## Hybrid epoch keys

Every pair of sites combines X25519 with ML-KEM-768. The ciphertexts travel in the step that carried the group key, so
an epoch takes no more round trips. They are signed, since a coordinator could otherwise substitute its own and leave
only X25519 between a recording and a future quantum computer.

## What remains

- A record is valid if it fits any one edition, and nothing proves when it was signed. Someone with the revoked keys of
  every site in a scan's site set, and control of a coordinator, could show a reader forged rows. Sites never act on
  such records.
- A rotation that was never followed by a revocation leaves the old key usable at a site from which every coordinator
  withholds the new key's endorsement, but [the new key then does not work there](bugs/rotation-can-be-withheld.md).
- A site on an old disk recovers the editions that it had accepted only if it still has its newest key.
- If more than half of the sites vanish, or replace lost keys, at once, readers need the new charter file by hand.
