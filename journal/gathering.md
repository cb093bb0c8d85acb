# Letting a backlog gather

## The problem

After a blackout that ends in stages, the last held alert came 360 s after the return ([fleet-0.7.0](fleet-0.7.0.md)). The suspect was that moves and reviews read the past again.

Five runs of `stages` (seed 73002) logged each task, late span, leg and review. They had 14 or 18 turbines on three edges, which shared four or six cores with the generator. Four also timed each line write.
The host withheld 8 to 31%, and surviving edges sometimes shared their cores, so **none of their times is a result.** Counts and order are exact. None was checked.

## What they showed

| | Seen |
|---|---|
| Reviews on a full edge | Most tasks already made about one. Those with an alert, or a head start, made three |
| Fetched for the fastest kind | About 500 s a turbine, for an outage of 40 to 70 s |
| Why | A stand-in with no quorum, its successor, the review and each new owner all read about 130 s. Most of that is the longest warm-up on the channel, on both sides |
| The order | Rules across turbines were last, since they have most to read, and no glimpse can hurry them |
| Five gateways that send live samples first | In one run they needed 130 s more than the rest. Reviews and their fetches then took about 6% of the edges' time |
| The rest of that time | No part was large: intake 12%, the uplink's scheduler 11%, the collector 9%, pieces 8%, sifting 5%, carries 3%, watches 3% |
| A line write's round trip | 40 ms at the median when calm, and 100 to 175 ms while the edges reviewed. Nearly all of it is the two syncs, each with its waits for a processor |

So the suspect was only partly right. Reading again sets how long the last reviews take, but not how long the gateways do.

## Each change

| | Change | Gain by itself | Test |
|---|---|---|---|
| 1 | A task lets a backlog gather, for up to 30 s, if all its late values lie inside the limits, or it only tests silence (`flow/trickle.go`) | 150 s that come in 30 parts take 2 reviews, where they took 30 | `TestOnAnIdleEdgeABacklogThatTricklesInIsReviewedOnce` |
| 2 | What a review had to leave beyond the front waits until that has passed it, for up to 2 s | A frontier that makes up 20 s in 21 steps calls for 4 fetches at most, where it did for about 20 | `TestASpanThatReachesBeyondTheFrontIsNotReviewedAtEachOfItsSteps` |
| 3 | A review that expects nothing goes last, a turbine at a time | None in `stages`: see below | `TestAReviewThatExpectsNothingGoesLastUntilItMayFindSomething` |
| 4 | A rule across turbines has a head start for a review of 30 s or more | In one run, such rules had judged the outage within 20 s of the gateways' catch-up. In the run before, some had not 110 s after it. The first had far more of its cores, and gave the head start to short reviews too | `TestARuleAcrossTurbinesDoesNotReviewABacklogLast` |
| 5 | With 1,000 jobs or more, the uplink lets answers gather after each look at them, for 25 ms at most | That look had taken a tenth of the leader's time. The gain was not measured | None: virtual time can't show it |
| 6 | A new alert looks only at its own turbines' late wants ([owed-late](bugs/owed-late.md)) | 1,000 alerts after a backlog take 8 ms, where they took 1,150 | `BenchmarkAlertsAfterABacklog` |
| 7 | A count of sensors that took over 0.1 s serves all who have waited, and stands for four times as long, up to 15 s | In a [full-size farm that had collapsed](#a-collapse-at-full-size), 180 askers had piled up on one edge, and took a tenth of the edges' time | `TestASlowCountOfSensorsServesAllWhoAskMeanwhile` |
| 8 | A snapshot by hand is held only against its own turbines' doubts | That had taken 8% there. The gain was not measured | The ledger's tests, since no decision changes |

In `TestKnownABlackoutsBacklogIsJudgedAboutOnce`, a sample is now decoded 55 times, where it was 148. The goal is 11.
In three runs of each by turns, that whole story took 11.5 to 11.8 processor-seconds, where it took 12.0 to 12.7.

**In `stages` the total has not fallen.** Legs had 141 million samples before, and 125 to 140 million in three runs after. It was not run at full size.

## A collapse at full size

`fleet-faults --farms 1 --as-site` (seed 81401) ran on 16 cores before these changes. For 100 s after its blackout each edge got 0.6 cores, where a calm one had used 0.4. The host withheld a third of the whole run.
The farm then had 1.3 cores an edge for two minutes, with two more faults, and completed no record in the 500 s that it was watched. A late profile had 21% in sifting resends, 12% in reading parts whole, and 8% in dating, besides changes 7 and 8. Those overlap.

With changes 1 to 6 and next to nothing withheld, the same story came back in about 20 s. That says nothing of those changes.

A smaller try, with all of them, had 15 turbines on three edges, each with 0.13 cores for 90 s after an outage of 20 s. Half of the gateways had caught up 7 s after that, and the slowest after about 60 s. It did not collapse, and was not checked.

## A run that was checked

`stages --small` (seed 3) ran to its end with all these changes. All 834 records were complete, with no violation.

So the ten complaints of [fleet-0.7.0](fleet-0.7.0.md), that a record doesn't say whose its numbers are, did not show, and are still untraced. That check read unfinished records, and their samples later.
It excuses a stream that came in between only if one open gap had all of it. After a blackout it may have had two, with different reasons. That is a guess from reading the check.

## Costs

- A backlog's alert may wait up to 30 s more if none of its late values lies outside the limits, and no review has yet read one that does. On a full edge it waits for all other reviews.
  A backlog's first part is not gathered, so its review reads the samples beside it: `TestAnAlertThatRestsOnSamplesFromBeforeABacklogDoesNotWaitForItsEnd`. One that comes in no order may still wait.
- A late entry is decoded once more if no frontier is parked for it.
- On an edge that is far behind, health's count of sensors may be 15 s old.
- With 1,000 jobs or more on the link, a pull begins up to 25 ms later.

## What failed, and wrong guesses

- **That most of a blackout's reviews would count as harmless.** Under 3% did. Each task's first span has strays, which another edge logged, and a new owner has glimpsed nothing. So changes 1 and 3 serve a backlog that goes on after those.
- **A look at every late entry** added 0.8 decodings to each sample behind a parked frontier, where no task needs it.
- **A head start for every review across turbines.** Live samples that were a moment late then had each of those rules read all turbines every few seconds.
- **That the scheduler starved the past,** since edges used 0.7 cores with thousands of reviews waiting. The two probably shared their cores.

## What stands in the way

- **Each owner reads its warm-up and the outage again.** To end that, a task's state must be kept at earlier times, and handed on. That is also what [count-3](bugs/count-3.md) and [K58](bugs/K58.md) need.
- **A review that goes on** as its backlog comes would need no glimpse. But it must give its findings before it has ended, and the front shares those. It was not built.
- **Each report adds slivers to the cuts,** one for each want and lane: 3,500 wants with 14 turbines. The ledger, the pins and the uplink go through them all. To join them changes what the ledger decides, and has pieces checked again.
- **Sifting takes 5 to 8% while a gateway sends its backlog beside live samples.** Only backlogs that the farm has yet to read are listed unsifted. To list these so too would have switches' rules reviewed up to the present, and was not tried.
- **Each report that changes a doubt goes through all alerts.** That is the largest part of applying the ledger.
