# Rules as graphs of stages

## The problem

A rule across turbines ran as one task, which read every turbine's raw channels. No derived stream left its task, so markers made one hop, from a source stage to that task.
Two rules that began alike calculated the same steps twice. The design asks for a graph: split where the key changes, with shared prefixes, a history for each instance, and markers through every stage.

One constraint decided nearly everything. Headquarters recomputes each step as one task, and compares checksums. So a split rule must give the same bits, also with holes, late input and failover.

## What was built

A rule is cut once, where its key leaves the turbine. `stage.Leader` runs the steps before the cut, and `stage.NewMerging` is the old task with those steps replaced by a relay of the leaders' rows.
`edge/prefix` hosts the leaders. To `flow`, a leader's output is one more input with pushes, fetches and markers, so reviews, waivers, standing and failover are the code that they were.
[Architecture](../docs/architecture.md#rules-across-turbines) describes it, and [stages](../docs/stages.md#rules-that-are-split) lists what is left unsplit.

## Decisions

The options that lost were worked out on paper, and not built.

### Who knows that a prefix is out of date

Late samples stay in a prefix's window after the merging task has reviewed them. If the review takes the front's place and goes on with the old pushes, it is wrong for a window's length.

| Option | Why not, or why |
|---|---|
| The stage watches the ledger's late spans, rebuilds, and stamps its pushes with the index | Two other things change a task's input with no ledger entry: a source stage that is replaced, and edges that come back into reach. Each would need its own protocol |
| A prefix is a `flow` task without a detector, with its own reviews | Two reviews that must happen in order, on two machines |
| **Each run of the merging task has a new pass begun by its first fetch, and takes nothing from an older one** | Only the merging task decides what is stale, as before. The stage needs late spans only to know whether it may seal from its history |

The price is that a review recalculates every turbine's prefix, not only the late one's. One task did that too.
With the check on a pass's age taken out, `TestSplitRuleTakesLateInput` misses an alert.

### Sharing between rules of different ages

A rule reads nothing from before its start, so a young rule's window is not full when an old rule's is. Taking the old one's outputs would raise alerts that headquarters can't recompute.
Sharing only between rules that started together would share almost nothing. So a run takes another pass's outputs only if both began at the same time, or a whole look-back has passed since the later.
A young rule has its own pass until then, and the newer of the two then ends the older.

The same test covers a case that the first draft missed. A new pass may be built while two edges are away, and lack data that the old one had. Its holes lie behind the other readers' cursors, so they would never have been told.
A pass therefore counts as begun at the end of the last hole that was the farm's doing.

### A seal's sum

`stage.Sum` is one hash through all of a step's instances in order, and stored records have it. It can't be put together from each turbine's own sum.

| Option | Why not, or why |
|---|---|
| A new sum that can be added up | Two kinds of seal for good, in headquarters, exports and every checker |
| The marker carries the stage's window | 5 kB a turbine and step, repeated each second until sealed. With an hour's window later in the rule, 290 kB |
| The merging task sums the rows that it received | Only right for a prefix's last step, and the stage would seal nothing |
| **The markers come in band. The task then has each stage in turn carry the hash on, over its own history** | One small call a turbine, twice an alert. A stage that has had no marker refuses |

One seal stands for a whole step, so one turbine's lost marker would have spoilt all turbines' instances. `Seal.Unmarked` lists the turbines that the sum leaves out, and only theirs are then missing.
That is exact if a channel's markers are all lost. If only its closing marker is, the whole step stays sealed up to the alert, as it does in one task.

### What else the rest of a rule sees of its prefix

A step's outputs were not enough in four places.

| What | Answer |
|---|---|
| The roll call of a merge within the turbine, as in `group by turbine \| rolling mean 10s \| compare with farm` | It crosses as a bit for each member, in the same rows. This is the shape that saves bytes, so it was worth the code |
| `only while` | The merging task reads the gate's sensors raw. A gate acts to the sample on later windows and on the tests, so its crossing would be a second kind of channel |
| A total's low and high results | The prefix ends before it |
| `silent` | Not split. Hearing times are a row for each raw sample |

## Checks

- 4,000 random split rules, on sensors that stick, spike, jitter and drop out, gave the same events and the same sum at every step as one task.
  The one difference is in coverage. One task calls a turbine blind as soon as its very last sample is bad, and a split rule only once a step shows that.
- The simulation's own seeds seldom raise an alert of a split rule: they have one such rule, and a comparison needs four turbines.
  So 66 seeds were also played with five split rules in place of the usual pool, on four or five turbines. 58 passed.
  The other 8 also failed with splitting switched off, though not always at the same alert. Three have a log budget of zero, and the rest failed on `silent` rules or on what a record lists.
- Of the usual 100 seeds from 1,000,000, 96 passed. The other 4 failed without the change too, one of them in half of its runs.

## Bytes and CPU

Real processes on loopback: 3 edges and 18 turbines at the reference rates, with no alerts. Each figure is one run of 30 s, on a shared 32-core AMD EPYC under other load, so CPU is good to about a point.
"Pushes" is what raw and derived channels sent between edges. Two copies of every sample, 3,545 kB/s, cross in any case. CPU is the sum of the three edges, in percent of a core.

| Rules, each ending in `compare with farm` | Pushes, one task | Pushes, split | CPU, one task | CPU, split |
|---|---|---|---|---|
| None | 0 | 0 | 15.2 | 15.7 |
| 1: `gearbox oil temp \| rolling mean 10s` | 10.3 kB/s | 13.6 kB/s | 16.5 | 16.9 |
| 1: `gearbox temps \| group by turbine \| rolling mean 10s` | 22.7 | 14.6 | 17.7 | 19.0 |
| 30 that share `gearbox temps \| group by turbine \| rolling std dev 10s` | 68.1 | 44.1 | 23.9 | 22.7 |
| 30 such, each with another window | 68.0 | 436.1 | 24.0 | 31.8 |

**The guess that merged values would be much cheaper than raw ones was wrong.** A derived push has 8 or 16 bytes of values in about 120, and there is one for each batch, as there is of raw ones.
A raw channel also crosses once to an edge, however many rules read it there, while each distinct prefix crosses by itself.
So splitting saves a third where a prefix merges several sensors, costs a third where it doesn't, and with 30 distinct prefixes costs six times the pushes and a third more CPU.
Even then it adds a tenth to what the edges send each other. What it buys is the graph: markers that pass through stages on several machines, and a rule's work spread over the edges.

## Left undone

- One message for all of an edge's derived pushes in a beat, and a shorter run header, should take most of that cost away.
- `group by feeder | rolling mean` and `group by farm | take total` have no leading step, and still send raw samples. A turbine could send its 100 ms panes.
- Only whole prefixes are shared. `rolling mean | minus` does not reuse `rolling mean`.
- When a prefix stage's edge dies, its rules wait until the new stage has read its windows again. One task went on at once, and reviewed behind. That wait was not measured for long windows.
- All of an edge's prefix stages share one goroutine, while heavy tasks have a queue of their own.
