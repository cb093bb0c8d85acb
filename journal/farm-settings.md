# A farm's settings, and its support bundle

## The problem

In a trial of 0.5.0, a replaced edge came up with no MQTT and no cap on its link, and nothing warned of it. A setting or a log needed a shell on each of 140 machines.
A remote change has two dangers of its own: it needs restarts while alerts go on, and it can cut off the only way to take it back.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who drives a change? | HQ tells each edge in turn. Or the ledger has one version, and each edge moves itself | The ledger. A new edge then needs no link, and a change of leader loses nothing |
| Restart, or change in place? | Eleven keys reach the listeners, the link, the log and the receivers | A restart: it is the path that every fault test plays. It happens within the process, and took 0.1 s on a small farm. Settings that change nothing on an edge cost none |
| File or HQ? | HQ always wins. Or the later change does | The later. Otherwise nobody at the farm could mend `hq` after HQ had moved. The edge keeps a digest of each key that HQ has covered |
| What must a trial show? | That the farm has its link. Or that HQ answers this very edge | The edge. A fellow with the old settings keeps the link up until the last edge has changed, and then all would have kept the wrong ones |
| Who goes back? | The edge alone, or its farm | The farm, until all its edges have had the version. After that the edge alone: a replaced machine whose port is taken must not take MQTT from the rest |
| Secrets | Never shown, so typed at each edit. A digest. A stand-in by position | By position, as `(hidden 3.1)`. A digest would let a short password be guessed from a bundle |
| Logs | Read the system's journal. Memory alone. A file of the edge's own | A file. The service may not read the journal, and memory lacks the crash that is asked about |
| Bundles across the link | One message. Or parts that HQ asks for | Parts of a second of the link each, sent only while nothing else waits. Each edge keeps its own share, so an outage or a new leader costs one part |

These were wrong at first, and found by reading the design against its faults:

- A version counted as proven when every edge that was not down had it. The last edge is down while it restarts, and it is the one whose trial shows that gateways are lost. Now an edge must have been down for ten minutes.
- A ledger with no settings meant "go by the file". So a ledger that was begun again with the link down would have restarted every edge without them. Now edges keep what they have.
- Seeds drew changes beside faults, but edges wait for a calm farm, so hardly a fault met a trial. Now a third of the restarts draw a fault of their own.

## Figures

Real processes on one busy machine, with a link of 600 ms. Each is one run.

| What | Result |
|---|---|
| A change on 3 edges; on 5 | 37 s; 64 s, with HQ seeing it up to 10 s late |
| `mqtt` turned off under gateways | Two edges passed, the third went back after 90 s, and so did the farm. All 12 alerts of the run were raised |
| A wrong `hq` | Undone on the first edge, 97 s after the command |
| A port in use | Undone 0.2 s after the restart |
| A wiped edge | Had the farm's settings within 15 s |
| A bundle of 3 edges at 3 Mbps; of 5 at 0.5 Mbps | 215 kB in 8 s; 221 kB in 13 s. Five of those seconds are the profile |
| A picture's end beside that bundle | Saved 0.51 s after its window, and 0.44 s with no bundle |
| Showing 100 versions of 24 kB; saving another | 345 ms and 1,060 ms while each was checked again, and 119 ms and 154 ms now. With two receivers each, 2 and 3 ms |

## Limits

A trial can't tell a wrong address from an outage of 90 s, and undoes the change. Only periodic sensors show that a gateway is lost, and one that keeps nothing loses what it reads until the edge has gone back.
