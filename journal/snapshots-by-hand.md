# Snapshots by hand

**Problem.** Only a rule could make a cut. Someone who heard a knock, or opened a snapshot and missed a stream, had nothing, although the log held an hour or more.
A request has to keep an alert's promises, also with the link down, and must not get in an alert's way.

## What carries it

| Option | Verdict |
|---|---|
| A rule that fires once | Not tried. Rules are edited only at headquarters (HQ), have versions for ever, and can't look at the past |
| A record of its own | Not tried. The ledger, the link, the judge, revisions, plots, exports, reviews and retention all go by an alert's row, and each would need a twin |
| More streams as a new revision of the old snapshot | Not tried. A complete record would turn partial again, and "only late samples revise a complete record" would be false |
| An alert's record with no rule, and its scope spelled out | **Chosen.** `NewScope` returns the stored parts with an empty rule, and neither the judge nor the source stages changed |

The price is that everything which counts alerts must leave these out. That is three places: `Query.Match`, `Feed.Publish` and the webhooks' queue.
The scope's first part, which is for causes, is empty. Code that treats the first part specially then does nothing.

## Its id

An alert's snapshot id comes from the farm's ledger. A request at HQ with the link down would then be `pending`, and its record at the deadline would say `no_quorum`, which is false.
So the id is a hash of the account, the request, its key, and where it was asked. It exists at once, and a repeat on any machine finds the first.
HQ and the farm hash differently on purpose. With the link down each would fix its own "now", and one id would have two windows.
It never merges with other snapshots. The link sends each span once anyway.

## Giving way

We first thought that the lowest rank on the link was enough. In the simulation, 15 requests overlapped an alert's window, on a slow link. Seconds from the end of the alert's window to its record:

| Link | No requests | Lowest rank | Lowest rank, and the alert takes the span back |
|---|---|---|---|
| 60 kbit/s | 0.4 | 9.5 | 0.6 |
| 20 kbit/s | 0.6 | 54.8 | 1.0 |

A request had queued a piece that the alert needed too. The scheduler counted it as on its way, and other requests kept overtaking it.
Raising the piece's rank would need the transport to find a message again. So the alert sends the span itself, and what was queued, about a second of the link, may cross twice.
At 20 kbit/s the alert itself reached HQ in 1.5 s in place of 0.4 s, either way. One packet takes half a second there.
That was only part of the cause. The story failed 15 runs of 90, with pictures of up to 2.5 s, because the transport never paced below 32 kbit/s and so kept the modem's queue full.
With a floor of 16 kbit/s it failed 1 of 150, and with 8 kbit/s none of 300.

Taking a span back means that two pulls can have it, which the scheduler had never allowed for. We added four requests to each of 40 seeds, and three seeds sent samples again after their acknowledgement.
In one the second pull's retry came after the span was saved. In two the span had been waiting for a check of its digest, and the alert sent it outright.

On real processes (12 turbines, 3 edges, 4 Mbps, a heavily loaded machine) a request for 53 M samples took 82 s, against an estimate of 122 s.
Six alerts during it reached HQ in 0.37 to 0.48 s, and their records came 0.36 to 0.47 s after their windows. Three before it took 0.32 to 0.38 s, and 0.35 to 0.41 s.
Another request, for 32 MB by the estimate, was complete in 65 s although the ledger's leader was killed 8 s in.

## Old times

Two things had relied on cuts being recent.

- The uplink knows what HQ has only for the last hour, so more of an older snapshot sent all of it again. Knowing a day would make every connection's greeting large.
  It now asks about that one window first, which costs a round trip.
- Retention lists what to keep, and then deletes the rest. A request for an expiring time that came between the two got a **complete record with no samples**.
  A test with a slow disk showed it. Each deletion is now conditional on there being no newer request.

## How far back

Each edge reports in its health when its oldest whole segment began, so HQ can answer with the link down, and asks nothing of the farm while someone types.
The farm's reach is the latest of those among edges that have dropped anything. Taking the latest of all would let a new edge hide the others' history.
It goes by arrival, so a gateway's backlog can reach further back than it says.

## Not measured

No request has been run on a full-size farm. The limit of 200 M samples is a guess: about eight minutes of the link.
