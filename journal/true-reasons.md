# Reasons that are true in every revision

## The problem

Four seeds of the simulation ended with a reason that had been true minutes before: an open `copies_lost` (3000226, 3000230, 3000264) and a `marker_not_arrived` (600082).
In a partition of real machines, 105 earlier revisions said `copies_lost` of edges that were only out of reach. The simulation could not have seen that, since it hardly looked at any revision but the last.

## Why a stale reason stood

The first guess was that the farm kept saying it. A print of every pull showed the opposite: the farm soon had the right reason, and took it for no news.
It sends an open gap only when the reason changes, so it relies on headquarters (HQ) keeping the last. HQ didn't, in four ways:

| Way | Seen in |
|---|---|
| HQ ranked gaps by edition. A piece has the lowest edition of its sections, so one old section in the recorder made the newer word lose | 3000230 (edition 394 after 560), 3000264 and 600082 |
| A deposed leader's last message came after its successor's first | 3000226 |
| The archive drops a piece that it has had before, so a reason that came back was lost | Found by reading |
| The link's classes let one message overtake another | Found by reading |

| Option | Verdict |
|---|---|
| Send every open gap at each pull, and let HQ find the news | No state to get wrong. But a gap is pulled about 100 times in its 15 minutes: some 40 MB when a whole farm's gateways are out, by estimate |
| Record a span afresh whenever it has a gap | Mends only the first way. The recorder may also have samples that the log has dropped |
| The farm notes what was told when HQ acknowledges it | Mends overtaking, and not a second connection |
| Stamp gaps with the edge's clock, or the ledger's index | A deposed leader has the later clock, and the index stands still with no quorum |
| **HQ stamps each gap with its connection's number and its message's** | Chosen |

The newest connection is by definition the one that goes on, and its memory of what it has told began empty. So that is exactly the order which the farm relies on.
It adds no byte to the link, works for farms of 0.1.0, and took editions out of the ranking of gaps. The stamp is in the archive's hash, which mends the third way too.

## Away is not lost

0.1.0 documented an open `copies_lost` as "down or restarted", and its API page as "every copy was lost". An operator who reads the code stops waiting.
Better words under the same code would have spared a program that tests for it, and misled every report that groups by it. So there is a new code, `edges_away`, and `copies_lost` is always final.
0.1.0's docs never called the list closed, and `open` and `detail` work for any code.

A farm can't tell a dead edge from one that is switched off. So two edges that never return give `edges_away` until someone replaces or retires them.

An open `source_silent` keeps its code, but its words no longer blame the source. After a partition, gateways were 34 s behind because the farm had acknowledged nothing.
That is the likely cause of that run's two untrue `source_silent`. Its records were not kept, so it is not proved.

## The pause between revisions

It doubled with each revision, so a reason that flapped five times held back the next samples for eight minutes.
Not counting such revisions at all would allow one every 15 s for a day. They now have a count of their own, which samples reset.
Both counts are in the judge's memory. A new judge starts at 15 s again, which costs a few revisions and needs no stored field.

The check of earlier revisions then found one that had stood for a millisecond (seed 4002587). A backlog came just before its seals, and the 10 s of grace had been spent on the first record.
Each revision now has its own.

A clock that stepped back gave one record 15 revisions, most a second apart, since each seemed final (seed 4003032). From the second on, final partial revisions are now 15 s apart.
That at once broke the same seed in another way: the story ended during the pause. Waiting a fixed time failed in seed 4005526, so a story now downloads such records until they have both runs.

## Late pieces queued for their alerts

Seed 4002891 blamed a source for a sample that the farm had acknowledged 14 s before. The farm had sent it at once. A print at HQ showed messages taking up to 150 s.
Each piece that overtakes a final record changes its alerts' rows, on condition that they are unchanged. So of a backlog's hundreds of pieces, one won with each 200 ms sync, and the rest used up the connection's budget.
A storm would have had all its rows written for every piece.

Skipping rows that are open already is wrong: a record that closes the row may be on its way, made without the piece. So a connection's pieces now share rounds, and a round rests as long as it took, which leaves the judge its turn.

A track also sorted all its stretches again for each piece that it added. Doing that once, before the check, took `BenchmarkManySmallPieces` (3,000 pieces) from 129 to 33 ms, in one run each on a busy machine.
The judge still decodes all of a group's pieces again whenever one overlaps another.

## A sample one nanosecond outside its late span

The audit listed a stray entry by its own span. If its last sample shares a time with another, it is served 1 ns later, and so outside that span.
The steps were sealed again with it, and HQ never got it (seed 4003032). A stray's span now has the room for that.

## A feed that had stood still

A feed that hears neither a leader nor a gateway waits. When the quorum returned it was given the strays of the last 30 s by the clock, though it stood 50 s back.
It then went on over the older ones, under an edition that claimed to have them. In seed 4003411 that reached a piece, and in 4003750 a prefix's seal. It now gets all that lie ahead of it.

The second had been passing the checks. While any cause has an open silence, HQ words a seal that differs as `cause_missing`, and the check took the silence for the missing cause. It no longer does in a last revision.
Two guesses at it were wrong: the window's end, since a neighbour's shorter window matched, and a clock's offset. Printing both sides' outputs showed 3 s in the middle.

## HQ had samples that the farm had lost

Seed 4000049 cut the power 44 ms after a piece had left, and before the log's next sync. The gateways died too. The steps were then sealed without those samples, and the record said `seal_mismatch` for good.

A pull now waits for its own edge's sync, and asks for that at once. Waiting for the second disk as well would put a slow standby on the path of every picture.
That leaves a primary's disk that is lost, with its gateway, before the copy has left. 22 runs that were aimed at that moment all passed, so it is not known to be reachable.
The first version also held back closing markers, for the opposite case. That case could not be made to fail, probably because a restarted edge's audit lists its last seconds as late, which has the steps sealed again. So that half was dropped, and its story kept.

The story first passed without the fix. At 10 Hz a batch's one sample is at its very end, so the batch that straddles a piece's end gives the piece nothing.

## `value_mismatch`

The two revisions that gave it on real machines fit the design: late samples reach HQ before the review's result, and reviews were then minutes behind. The checker was wrong never to accept it.
But seeds 208052 and 208073, with a budget of zero, kept it open for good. HQ had the input from another snapshot, and the farm had dropped it. A rebuilt seal now makes it final, and the words say why.

## A storm's causes

Writing the missing test of "triggering streams first" showed that the rule held only for light causes. Heavy ones were ranked like their related streams.
With three storms 20 s apart at 0.5 Mbps, whose causes need 48 s each, those of the second and third took 316 and 584 s.

Always putting them first would hold a lone alert's picture behind a storm's causes, which is the headline figure. So they wait until twice their time on the link is all that is left of four minutes.

## Checking earlier revisions

A reason is the farm's word from a little before the revision, so the check needs a bound on "a little". It allows 10 s and a tenth of the gap's age, and reaches back over any fault on the way.
Within that time, something must make the reason true: an edge in trouble for `edges_away`, and no acknowledged sample for a source's reasons.
It also wants each record's `recomputed_value` to be the value of a sample in that record, for every withdrawn alert too.

## A stray that was listed before it could be read

Seed 551770 failed in one order of five, with a final `value_mismatch`. We took it for samples that HQ had and the farm had lost. Prints of pulls, fetches and late spans showed that HQ was the stale side.

A deaf edge alone had 1.7 s of a gateway that then rebooted. When it could hear again, it listed them at 112.003 s, while the view still had it down and the primary could not read from it.
One edge away counts as no loss, so the pull in the new edition gave a final `source_silent`. At 112.9 s the edge was live, a review read the samples and changed the alert's value, and nothing made HQ ask again.

| Option | Verdict |
|---|---|
| A read of a stray's span is blind while the edge that listed it is away | Most strays are on two disks, and their spans are wide. A dead edge would turn true gaps into `edges_away`. Not tried |
| Copy such entries to the primary before listing them | The whole cure, but it needs a second way of copying, from the log. Not tried |
| **An edge lists the entries that found no second disk again whenever it has become live** | Chosen. In the same order of goroutines, the span is pulled again at 112.96 s with its samples, and the seed passes |

Two orders of 13 then failed in another way: the story ended at 119 s, while the revision with those samples waited out its 15 s. Only the last audit saw them in another record.
A story now goes on through that pause if the record lists a sample that was sent and never acknowledged.

An edge remembers such entries for 300 audits as a live edge, and not across a restart. A read that misses an edge which stays in the view is not covered.

## Not mended

Seed 4006673, at `8557fd6`, ends with a seal that differs for good. A blackout left a batch that was never acknowledged, probably on one edge's disk alone, and that edge was starved when it returned.
It listed the batch as late. The lane's primary pulled the span again, and gave a final `source_silent`. The steps were later sealed on the starved edge, with another sum than the primary's.
The likely cause is that a read takes one silent edge for no loss, which holds only for entries on two disks. That was read from prints of pulls and seals, and not proved by a change.
Listing again, as above, leaves out the strays that a restart finds, which this one probably was.
To try: have a stray copied to the primary before it is listed, or let a read of a stray's span wait for the edge that listed it.
