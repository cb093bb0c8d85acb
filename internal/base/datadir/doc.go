// Package datadir lists what a machine keeps in its data folder. Whatever writes or deletes there takes its names from here.
//
// # Formats
//
// Numbers are big-endian, checksums are CRC-32C, and records are CBOR after a version byte. A release refuses a version
// that it doesn't know. A stamp is a position in one edge's sample log, a finding is what a task says of one alert, and
// a caveat marks times or values that can't be taken as they stand. docs/architecture.md explains the other words. Each
// item gives a name, its version if it has one, and its layout.
//
//   - ledger/log: Version 5 on an edge, 1 at HQ. Both are wsledger, version, salt and checksum; then frames. Each has
//     its length, how much of the file was durable before it, and two checksums. The first holds the snapshot. A bad
//     frame within the durable part is damage; after it, a torn write.
//   - archive/packs/*.pack: Version 1. About 16 MB of records: length, two checksums, version, the piece's key, its
//     data. The checksums cover the pack's name and the offset. A record with no key fills dead space. Packs are
//     identical on all machines, unless they once ran different releases.
//   - archive/index: Version 4. Pebble, format 21. Keys start with a (state), k (packs), p (pieces) or u (HQ's
//     records). It keeps an earlier version until the upgrade is final. Only 4 has retired sensors, former components,
//     marks for no value, gateways' records, and plans with SlowWind or AllowsForHoles. From 0.5.0, what is derived for
//     an alert on trends has its ten-minute values. From 3 on, unjudged alerts have a list, each change of the accounts
//     has a seal, an alert has a sum of its rule, and rules that farms have given back are kept by farm. It then also
//     has company sign-in, what webhooks have been paged for, the time of the last scheduled backup, and which machines
//     have all the trends. A revision from 0.3.0 on says that it numbers samples by their rate, and whether it went
//     without the farm's comparison. A rule may list what farms of an earlier release ran in its place, and a webhook
//     the messages that it has set aside. From 0.5.0, the accounts carry HQ's own settings under AES-256-GCM, with the
//     time of each one's last change, and shelves that are yet to be applied have a list. From 0.6.0, an alert counts
//     the times that it was raised again with no higher Rev, a pager's event says whether it opens its incident, a wait
//     says when it began, and a webhook has a name, headers, a topic, a count of edits and the numbers of its
//     recipients' queues. It also has the counts that sets took from farms after a restore, and a kind lists its
//     retired sensors and former components. Alerts are listed by verdict, by value and by whether they have notes.
//     Each farm has its settings' versions, its order to upgrade, and what its edges last said that they run.
//   - A farm's ledger entries and snapshots: Version 3. The byte 3, and a record. Over 16 findings are written as a
//     Storm. Those of 0.2.0 and 0.3.0 begin with 2, and those of 0.1.0 lack that byte. Each is applied by its own
//     release's logic, and the first of version 3 converts the state. From 0.5.0, the state has the time of that
//     upgrade, and that of its last new start or disk image. An alert says whether it had ended in a backlog, a group's
//     alert names the sensors that gave its code, and findings on trends name the version of their time and any time
//     left unjudged. From 0.6.0, an entry with DatesReversals has alerts note when they were reopened or judged again,
//     an alert keeps a judgement that HQ has overruled, and WholeLog is an edge's whole-log. A report has Lags, which
//     the state keeps for two minutes, and LateRuns, which it keeps until they end. A delay has the start of its
//     Backlog. An admin's clock with Mends moves samples that are kept. A doubt with Backlog has alerts be InDoubt, as
//     HQ's revisions then are, and does not lapse if it has Leapt. It names its Laggards. A late span says whom it
//     Spares. HQ's relayed cuts have what is Doubted. The state keeps past backlogs for ten minutes. An import has the
//     earlier count of each set whose sensors it retired or brought back and, with NotesRegained, the ids that it gave
//     back to each turbine, and the sets that have sensors back and the marks for no value that it replaced. Easing
//     says how much of its work each slow edge has given up, and FansOut gives lanes other second choices.
//     Each entry names its Logic. The state has the farm's Settings, and whose Turn it is to restart.
//   - An edge's log/about: Version 3. The version of all of log, when it was begun, its last 64 stops and crashes,
//     whether it was closed cleanly, its blocks, what it has lost, and from when the farm has made up for that. Version
//     1 lacks some kinds of entry, squeezed batches and indexes, and 2 lacks parked messages and changes that were held
//     up. It is a *blob*: a checksum and S2-compressed bytes. Numbers in log are little-endian.
//   - log/FIRST.tail: Its version is the log's. Up to 16 MB of entries as they came, named by the first one's stamp.
//     Each has its stamp, the stamp that was synced before it, and checksums of its head and of its data. A batch is
//     squeezed, as edge/log/squeeze.go describes, if the top bit of its size is set. A bad entry is a torn write if it
//     is cut short or has a sector of zeros, and nothing shows that it was synced. Any other is damage.
//   - A field entry's readings: Its version is the log's. From 0.4.0, a gateway's number also has a change's traits and
//     source, and a carry has the latest reports and the runs of signs of life. An entry that voids signs of life has
//     the time at which they end. A quality with its top bit set is followed by the session of the edge that read the
//     sample, and its OPC UA status code. Earlier entries have none of those. From 0.5.0, a bit of its header says that
//     a carry was logged belatedly, and replaces nothing, and three more modes note a lost connection, an unread
//     message and the time before a will or of a server's pause. Another names the process that first logged inherited
//     notices. Others note an MQTT connection's start and goodbye, and that a gateway's quality 0 was bad. A
//     connection's word on a value has its clock's lag. A session has its edge's catalogue version in the bits from 16
//     on, and from 48 on what was guessed of the sample. From 0.6.0, a sample that an edge made of a steady value has
//     its age as its source, and a void of mode 66 takes back those that a change has overtaken. A bit of its header
//     then says that its gateway was declared to send oldest first, and another that it was declared never to correct.
//   - log/FIRST-LAST.index: Its version is the log's. Beside a full tail. It is a block with only the entries' headers.
//     Each lists its *bundles*: sections in the tail that are read together, by offset, size, checksum and range of
//     kinds.
//   - log/FIRST-LAST-ROUND.block: Its version is the log's. What outlasts hold_mb: an index by turbine, and for each
//     turbine a blob for each kind and one for the entries' headers. Round 0 is a whole tail of version 1. Where stamps
//     overlap, the highest round counts.
//   - An edge's spool/NUMBER.spool: Version 1. From 0.6.0, 10 s of what it has read from turbines. It goes once the
//     farm has all of that. After the version, each frame has a checksum, its size, a reader's id, a message's number,
//     the last number that is no longer needed, and a body, as edge/ingest/direct/spooled.go lays it out. A bad frame
//     ends the file.
//   - An edge's diary: Version 1. A checksum, and a record of when each edge's processes ran and listened. It is
//     written only while the ledger stands still. Without it, such a time may be unjudged.
//   - An edge's notices: Version 3. The alerts and ends that have been shown, and that the ledger has not committed.
//     After the byte 3, each write appends a size, its complement, a checksum and a record. Version 2 is the byte 2,
//     one checksum and one record. Version 1, and an empty list before 0.6.0, is only the record.
//   - An edge's shelves: A checksum, and a record of the shelves of a ledger that was dropped. It goes once the next
//     ledger has them.
//   - An edge's settings.json, messages: Its farm's settings as kept, on trial and last undone; the end of its log, as
//     text.
//   - An edge's whole-log: A checksum, and the farm's number of edges, from drop-ledger --same-disk. It goes once the
//     next ledger has started.
//   - trends/FARM/DAY.index: Version 1. On edges, at HQ and in backups. Little-endian entries of 44 bytes: a chunk's
//     kind, period, place and checksum, its digests, and a checksum. Chunks are synced first, into DAY.rows0 or
//     DAY.rows1, and hold rows as internal/trend/encode.go lays them out. DAY.summary has six-hour steps, and is made
//     again if it is outdated. A summary whose second byte is 0, as 0.4.0 wrote it, is made again. From 0.6.0, a row
//     may end with the versions that it comes from, and its event log, as internal/trend/events/encode.go lays that
//     out. A summary has those too if its first kind is 1, and a scrub adds them to one without.
//   - An edge's trends/settled: Version 1. The stamp up to which its log is in the trends, and a hash. Without it, all
//     the log is summed again.
//   - An edge's log/reserve, HQ's archive/ballast: No content: they set space aside.
//   - An edge's programs; a .upgrade file: Version 1. What has come over the link, and which to run.
//     internal/edge/program and internal/base/signed have the layouts. HQ's index has the last four packages, and those
//     in use.
//   - An edge's accounts: A checksum, and a record of the accounts that HQ last sent while the ledger could not take
//     them. It counts while the ledger's are older. It goes once the ledger has those, or has later ones and HQ has
//     been shown these.
//   - The accounts: Its version is the index's. From 0.6.0 they have gateways' records, and a token or certificate
//     names its gateway. One that names none is inherited. Those still go by a ledger's notes of their dialect. A
//     stored Follow notice with a value can still hand values to a gateway's new name, as gateway_changed.
//   - A gateway's change: Its version is the log's. From 0.6.0, its trait 128 says that its status is how long after
//     its time it was sent, in units of 10 ms, and 16 that its message's own time gave that. The quality 3 is a good
//     one that is a mark for no value.
//   - Parked messages: Its version is the log's. From 0.6.0, entries of the kinds 4096 to 4102, which no catalogue has:
//     Sparkplug messages, their marks and births, resends that may be copies, which birth an edge reads by, and the
//     nodes whose births were relayed. A section is a node's key and a record. A mark may say how much older than their
//     messages a device's samples are. A ledger's note has the times at which a turbine's messages waited. The notice
//     70 takes back the doubt of a missing message, and a void can name samples by the time that they were given, or
//     make those bad that a sensor has in a span of source times.
//   - handed-over: Empty. It says that the machine was retired after others had been shown to have its data.
//   - archive/restoring, archive/restored: Empty. They say that a restore is under way, or that its group is yet to be
//     founded.
//   - credentials/*.pem: Version 1. X.509 and PKCS #8. A certificate's identity is a URI that starts windsnap://v1/.
//     From 0.6.0, a gateway's also names its record, and HQ's exports.pem has the Ed25519 key that signs exports.
//   - An edge's credentials/opcua: client.pem has an X.509 certificate and its RSA key, and client.der the certificate
//     again. People write login.toml, and add to servers.txt.
//   - HQ's credentials/backup.toml: The bucket and its secrets, as people write them.
//   - credentials/fellows.json, credentials/revoked.json: Version 1. JSON with a version: the group's members as last
//     seen, and who is revoked.
//   - setup-token.hash: Version 1. v1 sha256 and the token's digest in hex.
//   - A join code: Version 1. 40 characters of Crockford's base 32, which include the version.
//   - A piece's samples: Version 1, 2. The first byte is the format: 1 is runs under zstd, and 2 the model of
//     internal/snapshot/codec.
//   - A piece's notes: From 0.4.0, caveats of its times and values, and a note that it has timings. A revision says the
//     same of itself. Without that, times are not_recorded. In the sample log, a reading of mode 15 is a Modbus poll,
//     dated by its edge. One of mode 64 gives the stall in which its entry's untimed samples came.
//   - A webhook's waits: Its version is the index's. From 0.6.0, one that is never due says that a new webhook has yet
//     to take over, and those of the id removed list what removed ones were owed.
//   - Courses: Its version is the ledger's and the index's. From 0.6.0, an alert may have a course, at HQ in its row,
//     and a snapshot by hand a reason. A plan may record. The ledger has the day's spending and each such rule's last
//     recordings, and HQ's policy the budget.
//   - Cases: Its version is the index's. From 0.6.0, a record each, and their files in parts of 1 MiB. A case's export
//     has windsnap_case, 1.
//   - Starts: Its version is the index's. From 0.7.0, a key for each start of an HQ machine, with the index at which it
//     was written. A backup that lacks one from before its own index is of another history.
//   - Backup: Its version is the index's. packs, and index.dump: the index in key order, as numbered and checksummed
//     chunks. That is renamed into place last. Also trends, and from 0.5.0 trends.days, a record of their days.
//   - Backup in a bucket: Version 1, and the index's. backups/TIME_FLEET_KEY is a record of its parts' names and the
//     authority and, from 0.5.0, their sizes and the site that made it, from 0.7.0 with its count of backups.
//     parts/KEY/NAME is a pack, or a run of the index: keys and values, each after its length as a varint. Each is zstd under AES-256-GCM, bound to its name.
//     scrypt makes the keys from the passphrase and FLEET.
//   - An export: Version 3. windsnap_export in its manifest.json. From 0.6.0, manifest.sig signs that, by signer.pem.
//
// # Releases
//
// After 0.6.0, an edge may write or send a new format only once its upgrade is final (program.Store.Formats). The test
// in internal/testbed/formats names whatever is new since the last release.
//
// Every release must open the data folders of all earlier ones. Each keeps a small fleet's folders in
// internal/testbed/simulation/testdata/releases: saved snapshots, rules, people, and a farm with unsent and pending
// alerts. From 0.4.0 on, a second fleet has trends, a station and field gateways. From 0.6.0 on, a third has a case,
// linked snapshots, events, settings and a package. The tests start today's code on each, and check every sample.
// internal/edge/testdata has ledgers that 0.4.0 and 0.5.0 wrote under faults, which must replay to the same state. The
// tests also check that no key of the link's messages has changed its type. To add a release's folders, messages and
// formats:
//
//	go test ./internal/testbed/simulation -run WriteFolders -release 0.7.0
//	go test ./internal/snapshot/records -run Shapes -release 0.7.0
//	go test ./internal/testbed/formats -release 0.7.0
//
// # Packs after an upgrade
//
// A piece's key ends in a hash of its gaps, data and edition, and each release hashes only what it knows. So HQ
// machines that once ran different releases may have a piece under different keys, and in different places. Every
// repair, copy, backup and restore compares its packs with the index. It takes data under another key only if that data
// gives the index's hash. A repair or a backup asks the other machines for what is still lacking, piece by piece, which
// takes a pass through the index for each such pack.
//
// Where places differ, a machine may keep a sparse pack until it leads or all of that pack's pieces are deleted. A
// backup that comes from another machine than the last one may then ask for a new folder.
//
// # Data folders of 0.1.0
//
// An edge converts these as it starts:
//
//   - samples/hold-*, samples/outbox-*, samples/losses: Entries and losses in log. They are moved 32 MB at a time, so
//     the disk needs little room.
//   - pending-alerts, shown-alerts: notices.
//   - The ledger's snapshot and entries: Today's state, with the same alerts and snapshot ids. Rules go on from where
//     they had come to, and earlier times are not judged again.
//   - The last values in the ledger: Entries in log.
//
// # What is fsynced when
//
// Each item gives an event, and what is fsynced before it.
//   - A sample is acknowledged: The sample logs of two edges, or of the only one.
//   - An OPC UA notification is acknowledged: The edge's spool, or else the sample logs.
//   - A sample log deletes a file: The note of what is lost, and then a file with what stays.
//   - A command or batch is applied anywhere: The ledger's log, on a majority. A batch's samples are in the log, so
//     this one fsync covers data and index.
//   - A vote, or a new identity, is announced: The voter's log.
//   - The index writes a table: Every pack that has changed. The index has no log of its own; the ledger replays what a
//     crash took.
//   - The log is cut back: At HQ the packs and the index; then a new log that starts with the snapshot, renamed into
//     place.
//
// After a failed write or fsync of the log, the whole file is written anew from memory. After a failed fsync of a pack,
// the machine stops cutting back its log until it is restarted.
//
// An edge appends what gateways send to the folder log, and syncs it every 100 ms, or every 25 ms while field gateways
// send. It syncs at once for an alert, or for a field gateway that is behind or sends without a pause. A sample is
// acknowledged when two edges have synced it. For a field gateway that doesn't wait for its answers, that takes up to
// 80 ms. Each copy is written once, unless a snapshot needs it beyond the budget. The log sets 64 MB aside for dropping
// its oldest on a full disk, and HQ the size of its ledger's log and up to 16 MB more, for a start.
package datadir
