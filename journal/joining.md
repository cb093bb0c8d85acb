# Joining, renewal and revocation

## The problem

A technician installs ten machines in an afternoon, with no internet and a link that only carries connections out of the farm.
Afterwards nobody visits for months. So a machine must get its certificate with one typed code, renew it unattended, and be shut out from afar.

No alternative below was built and measured. The choices are argued, and the bugs were found by running the result.

## The code

A code is 40 characters: a version, 96 bits of the authority's SHA-256, an 80-bit secret and a 16-bit check.
The machine tells the secret only to a server whose chain has that authority **and** whose certificate has the role `hq`.
Without the role check, any edge could collect a code for headquarters (HQ), and with it the authority's key. A test plays that edge.

| Considered | Why not |
|---|---|
| A bundle of keys on the USB stick | Keys leave their machine, and a lost stick is ten machines |
| A shorter code, with a password-authenticated key exchange | More cryptography of our own, to save typing on a code that can be read from a file |
| Joining on the pages' port | It may have the site's own certificate, which can't be pinned, and farms' firewalls would open the whole API |
| Joining on the machines' port | That port accepts only fleet certificates, and carries HQ's Raft |

So the registrar has a port of its own, two above `listen`, and an edge's settings need only one list of addresses.

The first version took the farm and role from the code alone. Following the guide, with two codes on one stick, showed that the wrong one
could make an edge an HQ machine and hand it the authority. `join` now takes `--farm`, and a mismatch costs the code nothing.

## The authority

Every HQ machine has the authority's key. One intermediate for each machine would keep the root off them, but losing the root's machine would
then stop new HQ machines from joining, and the link's handshake would grow. The price is that a stolen HQ disk needs a new fleet.

## Revoking a name, and not a certificate

A list of serial numbers would have to follow every renewal, and a renewal that raced a revocation would escape.
Instead an identity has a serial that renewal keeps, and a revocation says "this name, below this serial". Three things follow:

- Lists merge by taking the highest, so they may come from anywhere in any order.
- Renewal needs no quorum and no write. A stale HQ machine that renews a revoked edge gives it a certificate that is still revoked.
  So machines whose certificates have all expired can renew and meet again, which a test does.
- A live connection needs only its peer's identity. Each read and write asks, with one atomic load and a map look-up.
  There is no table of connections, and no gap between a handshake and its entry.

**The leader's trap.** Revocations travel with the rules, and only a farm's leader has the link. If the leader is the one revoked, HQ refuses it,
its fellows never hear why, and the farm stays cut off for good. So each edge also asks the registrar itself: every 10 s while the link is down, and otherwise every 10 minutes.
With the link up, a revoked leader was out and the farm connected again 2.3 s after the command, through a 600 ms round trip.
With the link down, the first edge learnt of it about 3 s after the link returned, but the other had not 5 s after. A call that began during the outage can take 20 s to give up.
Until both know, the farm's view is unsettled.

A first fix also required recent contact before trusting "link up". It was dropped on reading that HQ sends nothing on an idle link, so every edge would have polled for ever.

## Who begins the group

The ledger wants either a list of all founders, or one member to join. A technician knows neither on the first machine.
The registrar does: a farm's first machine founds it alone, and the rest join, in whatever order they are started.

That had a bad bug, found by deleting the first HQ machine's archive in the test site. Its settings listed only itself, so 12 ms after starting it
began a new, empty headquarters beside the real one, and answered "No alert matches". It would have acknowledged farms' snapshots.
The same reasoning showed that a backup restored on a machine that had joined would never have begun a group.
Now each machine keeps its fellows' addresses beside its credentials, and joins if it has any. A restore resets that list. Both cases have tests.

## The test alert

An injected alert would skip ingest, the rule and its seals, which are what an installation gets wrong. So HQ adds a real rule that fires on one turbine's next sample.
An edge asks for it with its certificate, for its own farm only, so the technician needs no account at HQ.
It took 37 s through the 4 Mbps link, of which 30 s is the window.

`doctor` does not dial HQ's UDP port: a new connection would replace the farm's own. It reads the leader's state, and uses the TCP port to tell a firewall from an outage.

## What following the guide found

The site was 3 HQ machines, 4 edges and a gateway, each in its own network and mount namespace with the package installed,
behind NAT and a shaped link. Services ran as the package's user, but not under systemd.
The release test has `systemd-analyze verify` read both units from the unpacked package; it catches a misspelt key and a missing program.
In a traced `slow-marker --small`, the edges and headquarters made 57 kinds of system call, all within the units' `@system-service` filter.

| Found | Fix |
|---|---|
| `users add` straight after the start was refused a connection | A command for the machine's own service waits up to 3 s |
| On a revoked edge, `doctor` said that the others were down, blamed the modem, and passed "1,632 of 1,632 sensors" of 3,000 | It reports nothing of a farm whose leader it can't see |
| The wrong code, and the second group | Above |
| `go run ./packaging` stopped where Go records no commit | It calls that build `0.0.0-devel` |

The guide was then followed again on wiped machines, with the runbook's restore and its new farm ledger, and ended in a complete test alert.
An edge traced through start and stop used no system call outside the unit's filter, `@system-service`.

## Rolling restarts

`go test -tags release ./packaging` installs a fleet from the package, overheats a bearing twice a second, and sends each machine SIGTERM in turn, waiting for `doctor`.

| Machines | Turbines | Restarts took | Alerts, of anomalies | Complete | Slowest alert after its sample |
|---|---|---|---|---|---|
| 3 HQ, 3 edges | 6 | 23 s | 47 of 47 | All | 0.10 s |
| 3 HQ, 5 edges | 30 | 32 s | 64 of 64 | All | 0.21 s |

Each is one run, on loopback with no shaped link, on a busy machine. Few of these alerts fall within a restart, so the last column is not a failover time.
