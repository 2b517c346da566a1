# Keys that rotate, a doctor that disturbs nothing, and metrics

## Rotating a site's key

The charter had `former_keys` from the start, so old results verified. But reading what else hung on a
site's key showed three more things, all keyed digests: the genotypes in the freeze, the columns in each plan, and
the secret behind admission's noise, its fingerprints and the companions of a withdrawal. A new key would void
the freeze and stop every running scan.

| option | why not |
|---|---|
| accept it, and freeze again | tried: the scan stops with "no longer those of the freeze". And after any withdrawal, a repeat of an earlier scan was **refused** by `min_difference`, since that one site now left out other companions. It passed again only after the next withdrawal |
| keep the secret in the archive or the state directory | either may come back empty, and the secret is what mends them |
| a second key file | one more file to lose, on a page that should have few |
| have the gateway read its old key files too | keeps alive the key that was to be retired |

Chosen: the key file has a second line, a *lasting secret* that keys digests and can sign nothing. `key rotate` copies
it. A test rotates a site's, the coordinator's and the analyst's keys in the middle of a scan, which then
finishes and matches the pooled fit. A stolen file gives away the lasting secret too, so that case still takes the first row's path, and
the guide says what it costs.

Coordinators had no `former_keys`. Sites drop a remembered ledger position whose signer the charter does not list, so rotating
a coordinator's key would have made every site forget, and an old ledger pass. They have them now, with a test.

Nodes do not reload the charter. Its digest is in every greeting and epoch, so a change breaks all links anyway, and a
restart is the one path that is tested to death. The cost is that adding an analyst needs every hospital to act.

## The doctor's connection

A gateway's link is known by its key, and the newer link replaces the older. So a doctor that dialled as the gateway
does would break every epoch. A bare TCP connect checks no key, version or charter. The greeting's form is frozen,
but already had room for "no charter", which workers send. A coordinator now answers that with its clock and the asker's own
health, and hangs up. The clock is judged against the interval between the doctor's own two readings, so a slow link cannot raise a false alarm.

## Metrics

Counts go through the `metrics` facade, which does nothing without a recorder, so the simulation and the library code need no
plumbing. The coordinator's gauges are read from memory at each scrape. The HTTP side is thirty lines of our own, which serve one
connection at a time with limits on its bytes and seconds, so that an open port cannot cost a node its descriptors.

CPU seconds of all seven nodes, for a scan of 3,000 people and 300,000 variants. So few people make messages
the largest share that they will ever be. Alternate runs of a development build, with the machine busy (load 60 to 80):

| metrics | runs |
|---|---|
| off | 37.5, 32.3, 33.6, 33.7 |
| on | 33.7, 33.2, 33.6, 35.4 |

Any cost is within that noise.

## What following the guide showed

- A mistyped `--config site.key` printed the secret key, since TOML errors quote the line; a slip beside the `ledger` setting
  printed its password. They now give the line's number.
- The audit log described a scan as a Rust debug dump. It now reads "trait disease; covariates age,sex".
- During a change of charter, the coordinator logged every waiting site every second, by key. Now once, by name.
- A single site cannot join a consortium that has a history: the freeze is refused, rightly, since the difference would be
  that site. Three at once were accepted. Nothing had said so.
- The shared store could only be inside `state_dir`, which would have put the audit log on the cluster's file system. Hence `store`.
