# 53. Formats that can evolve, and rolling upgrades

## What holds today

- Everything that is stored or sent is CBOR with numbered fields, derived with `minicbor` directly on our types.
  This replaces the positional messages and the exact-match versions of [decision 5](005-encodings-between-tiers.md).
- Three encodings identify fields by position, and can never change: the data that is hashed into ids (tree nodes, chunk lists,
  changes and a changeset's header), the list of objects in a message, and the list of files in a manifest. In a message, each of
  these two lists comes after a CBOR value. New fields go into that CBOR value.
- Both sides of a connection state a range of versions, and talk if the ranges overlap.
- The leader raises the cluster's feature level once every member supports a higher one.
- Upgrades in any order have ended. [Decision 500](500-one-order-of-upgrade.md) gives the one order.
- CONTRIBUTING.md has the rules for changing a format. `docs/guides/upgrades.md` is for operators.

## The problem

Every message and record was encoded with `postcard`, which has neither field names nor field numbers. Five version numbers
had to match exactly: those of the calls, the peer protocol, the daemon's socket, the data folder and the working
copy. Adding one field meant upgrading every server, CI machine and laptop at the same moment. A version
mismatch was also reported as retryable, so an old client retried until its deadline.

## The encoding

| Option | Outcome |
|---|---|
| Protobuf with `prost` | Not built. Every model type would need a generated counterpart, and a checked conversion between the two |
| A self-describing serde format | Not built. Field names would be repeated in every row and log entry, and a rename would break the format |
| `minicbor` derives | Chosen. Fields have numbers, the derives go on our own types, and constructors validate while decoding |

The table compares the two encodings in a release build. Each time is the best of 200 batches, on a busy machine, and
a second run agreed within 8%. The paths are from the Sapling repository. The CBOR figures cover the whole
message path, including the scan that refuses hostile input and, for a land, the scan that counts the items in its lists. The postcard
figures are for the plain derived codec.

| Message | Bytes: postcard, CBOR | Encoding in µs | Decoding in µs |
|---|---|---|---|
| A land of 4 files, without contents | 455, 472 | 0.14, 0.23 | 0.47, 1.04 |
| A feed event of 4 files (CBOR includes 5 bytes of frame) | 467, 492 | 0.16, 0.34 | 0.55, 0.81 |
| A view with 500 changes | 42,479, 44,471 | 6.3, 18.4 | 45, 67 |

CBOR is 4 to 5% larger, and takes 1.5 to 2.9 times as long. That adds under 1 µs to each hop of a land. The
bulk of a checkout's bytes are manifests and objects, whose layout did not change.

### Traps in minicbor

All three were found by reading the code that the derive generates.

1. **An unknown enum variant anywhere beneath an `Option` decodes as `None`.** A change holds
   `Option<FileEntry>`, and a `FileEntry` holds a `Mode`. With a derived `Mode`, a file with a future mode would have
   been read as a deletion. `Mode` is therefore decoded by hand, and an unknown mode is a plain error.
2. **After such a variant, the decoder skips one item from wherever it is.** It loses its place if the enum is nested
   or is encoded as a bare number. `codec::Extensible` rewinds first, and is the only supported way to tolerate a variant.
3. **Skipping nested lists of indefinite length allocates 16 bytes per input byte.** A request of 64 MiB could have
   taken 1 GiB. Calls and replies first pass through `codec::value_len`, which refuses such lists without allocating.

## Fields that must not be ignored

Skipping unknown fields is wrong in four places. Each has its own mechanism.

| Place | What skipping would do | Mechanism |
|---|---|---|
| A changeset's header | An old cache or backup would drop bytes that the id covers | `Header::extensions` maps numbers to opaque bytes, which every version keeps. Extensions are hashed last, so the id of a changeset without extensions is unchanged |
| A request | An old node would ignore a new flag, such as one for a dry run, and would land the change | The request names the oldest version that may serve it |
| A token | An old node would ignore a new restriction | The token names the oldest version that may honour it |
| A log entry | Replicas would diverge | The feature level |

## Errors between versions

The old code called a version mismatch retryable for a reason. A cache may send a land to one replica, hear nothing, and
then be refused by a second replica. A final refusal would hide that the first replica may have landed it. The client now
tries each node once on `unsupported`. It reports that code only if no earlier attempt had an unknown outcome, and otherwise reports
`unavailable` with both messages.

Every error says whether the request may be retried. A reader that does not know the code keeps the message, and retries only if told to.

A client from commit 914f062 knows neither the code `unsupported` nor the new tokens:

- It parses its token before it connects, and would have reported a CBOR token as "malformed". A token therefore
  begins with the trunk id in the old layout and five zero bytes, which the old parser reads as an empty grant.
- It posts to `/bulk/`, while the routes are now under `/rpc/`. The old prefix answers `invalid`, with advice to upgrade.

In the other direction, a 914f062 server answers a new route with `not_found` and no version header. New servers put
that header on every `not_found`, so the client can tell the two apart. Both directions, and the refusal of an old data folder, were checked
by hand against a 914f062 binary.

## The log's envelope

`openraft`'s types derive serde only. Wrapping serde's output would have tied our disk format to `openraft`'s field order.
Each such type is now encoded through a small struct of our own, and `openraft`'s `serde` feature is off.

## The upgrade test

The test builds the commit named in `crates/cli/tests/e2e/upgrades/oldest-supported`. It cannot share the target folder,
because the old crates would replace the new ones of the same names. The script instead hard-links the compiled
dependencies into a scratch folder. The build then took 49 s of wall time and 164 s of CPU time on a busy machine, and it leaves one binary of 84 MB.

A test against an old commit cannot show how the current code treats messages from a future version. Separate tests therefore play a newer peer, which sends
unknown fields, variants, frames, calls, error codes and a higher feature level.
