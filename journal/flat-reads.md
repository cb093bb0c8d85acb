# Reading the past into flat columns

## The problem

[One pass](one-pass.md) shares a fetch among a lane's tasks, but the fetch itself was dear. In one starved run, 19% of the edges' time went on growing slices and 16% on collecting.

A read had a quick way for samples that came in order. A backlog beside live samples, a change of session or a polled sensor broke that. Every copy of every sample was then unpacked into a structure of its own, and sorted.

**The roofline** is one decoding, 17 ns a sample. To measure a read alone, the logs of a `stages` run with six turbines were read again in legs of 30 s, with no cluster.

| A read of | Before: ns, bytes allocated, decodings for each sample | With columns |
|---|--:|--:|
| Field samples | 698, 175, 2.96 | 118, 20, 2.19 |
| The same, with hearings | 715, 259, 4.15 | 175, 32, 2.29 |
| Batches' hearings | 280 ns | 96 ns |
| Sensors that report on change | About 2,500 ns | The same |

Decodings include the copies that gateways resent, so a read is now one pass over its entries.

## The options

| Option | Result |
|---|---|
| Teach the chain each new exception | What there was. Resends and late samples each had a file, and `stages` still missed it |
| Keep decoded columns for a lane | Not built. Late input would have to undo them, and legs already share a fetch |
| **Decode into one flat column for each sensor, and pass over copies** | Chosen (`series/columns.go`). Only a sensor with something to decide is unpacked, by itself |

The columns belong to a room that the next read takes over, and nothing that a read returns points into them. `TestAStretchOutlastsTheRoomThatItWasReadIn` checks that.
`TestColumnsGiveWhatAGroupWould` compares them with the long way on random stories. A build that compared the two at every read found no difference in 48 seeds.
The old quick way did differ, by a few milliseconds at the ends of caveats. This work also found [outdated-chain](bugs/outdated-chain.md) and [spare-period](bugs/spare-period.md).

## Following the bottleneck

Real runs are single and unchecked, on a virtual machine whose host withheld up to a third of the time. Other work landed between them, so trust the counts more than the seconds.

| Change | Without | With | Measured in |
|---|---|---|---|
| A reading's details are decoded apart from its time and value | 18.6 ns | 16.7 ns | A benchmark |
| A hollow task leaps over a backlog for as long as it comes | Tending tasks took 15% | 7% | Short `backlog` runs, of different sizes |
| Another edge answers a read from its headers, where the asker has the entries | 3.3 CPU-seconds | 0.85 | 10 s after a blackout, 27 turbines. The later run also had fewer reads |
| A test of silence gets only the pauses in its hearings, and no backlog that came later | 6.4 million samples | 0.36 million | After a kill, 9 turbines |
| A new front's own fetch stands for a takeover's late spans | 721 reviews, 7.6 million samples | 266, 4.6 million | The same |
| Batches that are kept for a lane's reads stay squeezed | | Under a third of the room | A test. No real run showed a gain |
| A feed keeps live samples in their chain beside a backlog | They are unpacked | None is | A test |

After that blackout, the changes since the columns together took reviews from 1,591 to 525, and legs from 4,876 to 2,092. The edges' first 10 s went from 38 CPU-seconds to 29. Legs' samples fell only from 30 to 28 million, since catch-ups need most of those.

## Wrong guesses

- **That a backlog is slow for its reviews.** Its gateways set the pace. At full size, fetches took 4% of the edges' time during a catch-up.
- **That `inlet.push` still mattered.** It takes about 2%.
- **That reads hold an edge's memory.** With 45 turbines they held about 200 MB. Most is the log's entries.
- **That a front which had fetched a late span had made it moot.** It also had to fetch five seconds beyond, which had not yet come. So most spans were reviewed after all.

## What stands in the way

| Goal | Seen | Why |
|---|---|---|
| `backlog` in 6 s | 18 s at full size | Line gateways took 16 to 20 s to hand theirs over ([the-gate](the-gate.md)) |
| `blackout` in 2 s | With 27 turbines, a median of 3.0 s and at most 9.5 s, with a third of the time withheld | In an earlier trace, the election took 0.8 s, placing 0.35 s, and feeds about 1 s. Every task then catches up at once |
| `stages` | At full size, the last held alert came 167 s after the return, and 100 s after the gateways had caught up | Not traced. Fetches then took 14% of the edges' time. With six turbines on two crowded cores, reviews waited a minute for their turns |
| [count-3](bugs/count-3.md) | 54 s | Old spans are listed again for 40 s, so a task makes about ten reviews. Each reads 150 s, mostly warm-up |

A review still reads its rule's whole warm-up, however short the late span. To keep a task's state at earlier times would end that, at a cost in memory on the calm path. It was not tried.
Each channel also still asks every edge, and a carry decodes the carries before it, which takes 2 to 4%.
