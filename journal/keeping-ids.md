# Which imports keep a sensor's id

**The problem.** Until 0.5.0 another component, unit or `on change`, a smaller count, or another model gave a sensor a new id. Twelve files of 1,253 lines carried its past across.
Four open bugs lay there: [record-2b](bugs/record-2b.md), [record-3b](bugs/record-3b.md), [record-4b](bugs/record-4b.md) and [regrown-set](bugs/regrown-set.md). A new id also ends the sensor's active alerts.

**The proposal** was that only the unit and `on change` should change an id, which would delete about 600 of those lines. The three hardest cases were taken first.

| Case | Result |
|---|---|
| Another component | Built. It was expected to move the kind to another lane, and does not: the first claim to a kind stands. What it did upset is below |
| A smaller count | Built. The last members are retired |
| A row split by model, or a turbine's model put right | Not built. It still gives a new id |

## Why a model's row keeps an id of its own

An id is also the key of a row's count, tags, range, states, nodes and registers. One id for two rows needs each of those by model: 265 look-ups outside tests, the plans' codes, the API's catalogue and the pages.
That was counted, and not tried. It would have deleted nothing, since catalogues that are stored already have an id for each model's row, as the manual's own example does. Putting such a turbine's model right changes its ids whatever new imports do.

So these still give a new id, and the carrying stays:

- another unit or `on change`, which carries no past;
- a row that is split by model, for the row that changes most, and a turbine that gets a model with its own row;
- a tag that moves up as others leave, goes to another row, or takes the place of a retired tag. Samples are kept by place;
- a new name that nothing links to the old, and a catalogue in JSON that asks for one.

The bugs were therefore mended where they lay. Only the restore's `Regrow` and `Reshrink` were replaced. **The code grew.** What users gain is that alerts go on, and gateways need no restart.

## Retired members

| Option | Why not |
|---|---|
| The shape has the count in force, and a read of the past is widened | Nearly everything would need widening: carries, late input, trends, and above all the mover, which voids a whole kind and would not have logged the retired members again |
| The count stays, with a mask of members | About 90 look-ups of a count mean "the sensors that are due" |
| **The catalogue has the count in force, and the shape has all places** | Chosen. Only reads, feeds and health narrow it, by the count of each time. The steady path stays |

A retired switch gets a lapse, or carries would keep its value through the time in which its changes were refused.

## What a new component upset

- An ungrouped rule has a task for each component. Unless the move ends those tasks, the alert is raised twice.
- The batch gateway of the new component spoke for the kind, with no samples, while the old one went on sending it. Every sample was late input, and records listed jumps in the numbers. 0.5.0 did the same under the new id.
  The ledger's notes now say which source last sent such a kind. The first version had a source speak only once it had sent a sample on that connection, which left a gap in a switch at each reconnection (seed 77000092).
- The old gateway's welcome lacked the kind, so it failed after a restart (seed 77000040).

## Beside 0.5.0

That release drops the new fields, reads its log by the count in force, and refuses a moved kind. So headquarters refuses such an import until every machine and farm runs 0.6.0.
A new id in its place would have worked, but the same sheet would then have meant two things.

## Seeds

The first 240 seeds from 77,000,000 failed 40 times. Apart from the checker's own mistakes, they showed the two faults of moved kinds above, [record-510](bugs/record-510.md)'s batch half, and [import-reconnect](bugs/import-reconnect.md).
