# Checking the promises from outside

## The problem

The test bed's first check compared raw samples and ids with the story. It could not say whether a derived sample was right, whether a
reason was true, or whether the example rules in `chaos` fired when they should, since the story doesn't predict those. A checker that called
the engine's stages would agree with the engine's mistakes. So this one was written from the promises, the docs and the public API, without
reading the engine. It takes only a rule's parsed plan from the language, and works out the scope of a snapshot itself.

## Decisions

**Expected alerts come from a second evaluator, as well as from the story.** The story gives a range of times for the alerts that it means to cause.
The evaluator gives the exact time and value, and covers the alerts that nobody planned: a full `chaos` story has about 1,850 on 12 turbines.
Evaluating 500 rules on all data would mean regenerating several hundred million samples (an estimate), so it looks only at turbines with an event or an alert.

**Each derived sample is recomputed from the step before, as downloaded.** Recomputing from the generators would prove the value, and not that its causes are in the snapshot.
Consumed ranges are checked too, but they are the product's own claim: a planted fault that drops a cause and rewrites the ranges is caught only by the arithmetic.

**A storm's samples are downloaded once.** 6,030 alerts that each ask for 107 M samples can't each be fetched. Each alert's record is held against the
spans of the snapshot's one download, and about 40 are also fetched alone. `BenchmarkWholeFarm` (108 M samples, 6,030 alerts, made-up answers) took
12.5 and 12.9 s on a shared 32-core machine. With a real headquarters, 139 M samples and 6,231 alerts took 54 s while that machine was overloaded tenfold.

**Rolling windows were first summed pane by pane for every output.** That was 21 of 57 CPU-seconds in a `chaos` check, so a window is now two precomputed halves.

**Faults are planted in a recording of a real run** (175 kB), and not in answers made by the checker's own evaluator, which would agree with it by construction.

**Lateness is a violation, but is counted apart.** With a load average over 200, up to 301 alerts of one run were late by 1 to 3 s, with and without a fault under way.
`bench` still fails on them. The demo and the tests don't, since they must pass on a busy machine.

**The bound on link bytes is coarse.** From outside, the codec's size and a resend look alike. Runs put 6.6 to 14.7 bits a sample on the link, overheads included.
The bound is 12 bits plus fixed overheads, which catches a storm sent once for each alert, and not a few pieces sent twice.

## What it found in the product

| Finding | Evidence |
|---|---|
| After a blackout with a slow replay, `silent` rules fired for turbines that had never stopped | `chaos` story on 12 turbines, seed 7303, on a starved machine: 30 alerts. Those looked at had complete snapshots of the "silent" sensors |
| An edge that came back with an empty disk announced every old alert as `raised` again | The same story, seeds 7301 to 7304: from 76 to 1,831 repeats in that edge's feed. `chaos --small --seed 7501` had 423 before the edge was fixed, and none after |
| A `silent` alert was raised only when its source came back, 10 s late | Seed 7303 again, on a calmer machine. The silence began 1.3 s after an edge was paused |

The stages passed at the first try: 31 rules that use every step gave 75 alerts and 126,433 derived samples, all as the docs say.

## Where the checker was wrong

- It excused the repeated `raised` events, on the guess that a restarted machine starts its feed afresh. Reading one alert's sightings for another reason showed
  them. A client that pages on `raised` is paged twice, and a killed edge sends `current`, so the excuse went.
- It knew no `source_silent` for a derived stream. A rule that waits for its source calculates nothing after that source dies, so the reason is true. It is now
  accepted only from the death on.
- It started a gateway's outage at the scripted instant. The batch under way then is held back too.
- It called `source_silent` false for a gap that runs past the window's end. No jump in the numbers shows there, and the sensor did send nothing.
- It wanted an alert from a source that rebooted half a second after its anomaly, while the farm was still starting after a blackout. No copy of that sample
  existed. That is now excused, only after a blackout and only past what the gateway's log shows as acknowledged.
- It expected a `silent` alert 30 s after a turbine's death, with a blackout between. The docs restart that count after lost data, because the farm can't know
  what was sent. The alert came 22.6 s later.

## When checking took longer than the story

After `storm` the check took minutes on a busy machine. The guess was headquarters' downloads. A profile showed its *records* instead: each of 6,030 lists 256 channels,
and each channel read and decoded its pieces' summaries again. That was 77% of headquarters' time.

| Option | Verdict |
|---|---|
| Ask for most records without their channels | Rejected: promise 11 would be checked on fewer alerts |
| Remember each group's summaries | Not built. It needs to know when a piece is added, and saves only four fifths |
| **Remember each saved channel, by group, span and choice of pieces** | Chosen. A saved record never changes, and the storm had only 232 windows. The checker asks for the alerts of one moment in turn, since 16 parallel requests all missed together |

A record of the whole farm also spelt out its 90,000 raw streams to find its few derived ones, which was 39% of what was left.
The check of one `peak-failure` (6,710 records, 225 M samples) then took 124 CPU-seconds in the checker, nearly half of them for the rules' arithmetic, and 115 at the headquarters machine that had the storm.

## Excuses that went

The list of what the checker can't see had entries that excused what a promise forbids. Rules across turbines are now evaluated with a cut-off gateway's backlog, to the exact time.
Such an alert may wait for the backlog only if an evaluation without it doesn't give that alert. `copies_lost` needs two disks that are gone, or a gateway that died with the farm.

The arithmetic also lacked the roll call and the jumps of a step that merges. They were written with the engine's detector in view, so they are less independent than the rest.
A test holds the two against each other on members that come and go.

Two allowances were added, each after a run whose answer was true: 60 kB of handshakes for each fault that makes a farm dial again, and `edges_away` when one disk was wiped and another edge is away.
