# Machines of two releases

Records are CBOR, and a decoder drops the fields that it doesn't know. So a machine of an earlier release can confirm a change and lose half of it, with no error.
The rule since 0.3.0: nothing is written that a machine which may read it would drop or choke on.

## At headquarters

| Option | For | Against |
|---|---|---|
| Releases don't talk to each other | No gate on any feature | Two of three machines are out of service at one moment of the upgrade, and the first is not ready until then |
| Keep unknown fields | No gate | Can't be added to releases that are out |
| **Say the release, and hold new things back** | No outage, and going back works until the last machine | Some changes are refused for the minutes of the upgrade |

Each machine's heartbeat has its release. An earlier release rewrites its own heartbeat without that field, so going back shows too.
Once all have today's, any machine commits a command that raises the archive's format to 2. Earlier releases refuse such an index, snapshot or backup, and can't decode that command, so one that slipped back just before stops there.
A new or restored archive begins at 2.

Users, tokens, join codes, acknowledgements and shelves are the same in all three releases, and work throughout. That matters when the last old machine is dead, and must be replaced.

## At a farm

Every edge applies every command, and 0.3.0 applies some in another way.

| Option | For | Against |
|---|---|---|
| Gate each change on all edges' release | One edge at a time, at leisure | Every new call and command needs an old way beside it, and each mix a test |
| Mark the entries, as 0.2.0 did | Simple | The first upgraded edge's entries stop all the others |
| **New names for the ledger's and the mesh's services** | An upgrade is a partition that heals, which a farm already survives | The first upgraded edges do no work until they are a majority, and there is no quorum for the seconds of one restart |

The ledger's log takes version 2 as soon as an edge starts, so an earlier release refuses that folder in plain words.

## Across the link

A hello has the farm's release. HQ keeps from 0.1.0 the rules that it would misread, and [puts right](bugs/upgrade-3.md) what it dropped once it is upgraded.

A farm that is upgraded too early sends its alerts, and no samples until a welcome says that all of HQ has this release: an earlier one would drop their notes, and could call a record complete that isn't.
Its alerts are not held back, so an earlier HQ takes a twin for the withdrawn alert whose time and key it shares.

## Ending it for 0.1.0 and 0.2.0

Running beside them took a reading of each rule for each farm, two ways of storing a piece and two of queueing mail. HQ's own tests also played a farm of 0.1.0 by default, so most of them never sent a mark.

Hanging up on such a farm would have been the plainest refusal, but HQ would then see none of its alerts. It gets no welcome instead: it sends its alerts, which need no code of their own, and keeps its samples. A run of the real 0.2.0 had the record complete after the farm's upgrade.
The guard against an earlier fellow at HQ stays, and now serves for 0.3.0, which would drop 0.4.0's fields in the same way.

## 0.6.0 beside 0.5.0

### A farm

The ledger and the mesh took the next names, as before. The ledger's version alone was not enough to refuse a folder: 0.5.0 opens the log of samples first, and writes to it, and `drop-ledger` would take the refusal away.
So that log has version 3. Raising it nearly hid a crash, since any upgrade of it had counted as a clean stop, which was meant for version 1.

An edge could go back until the new ones are a majority, if it kept the old versions so long. But one that is alone already spools and parks what it has acknowledged, and 0.5.0 would lose that. So it raises them as it starts.

### Headquarters

| When the archive's format rises | Verdict |
|---|---|
| Never | A machine that went back would drop retired sensors and gateways' records, with no error |
| With the last HQ machine, as before | A lone machine could never go back |
| Only when something new is stored | Two fleets of one release could differ for years |
| **Once all of HQ and one farm are upgraded, or something new is stored** | Chosen. A farm can't go back either |

### Rules

A plan has the new fields `SlowWind` and `AllowsForHoles`, and a power curve's may hold values where it didn't. A farm of 0.5.0 drops the first two, and runs a third thing that nobody checks it by.

| Option | Verdict |
|---|---|
| Keep such a rule from the farm, as 0.4.0 did with new steps | Stops alerting that works |
| Refuse such rules until the farm is upgraded | An import makes every rule anew, so that would be refused too |
| The earlier plan everywhere until the last farm | One farm that is dead, or is put back from images, takes the fix from all |
| **The earlier plan as a stand-in for those farms** | Chosen. 0.3.0's stand-ins had to stay anyway, for its records. Each farm's upgrade costs such a rule one version |

Until the format has risen, the earlier plan is the rule's own: a leader of 0.5.0 reads every text again, and would undo anything else.
A farm that turns out to run 0.5.0 gets no configuration for the two seconds in which the leader makes its stand-ins. Leaving the rule out instead would end its alerts.
If the catalogue has what that farm would drop, it gets only the accounts until its upgrade, and health says so.

On real processes with no stand-in, both of a 0.5.0 farm's records of a power curve stayed partial with `seal_mismatch`.

### What is let through

These were worked out by reading both releases' code.

| Addition | Beside 0.5.0 |
|---|---|
| An alert's `EndPending`, `Reopened`, `Rejudged` and `Retold` | Dropped, which gives 0.5.0's behaviour |
| A token's or certificate's gateway, if that is its own name | A 0.5.0 machine drops it, and the credentials then count as inherited. Another name waits |
| A trend row's earlier versions | Its decoder stops before them, and its store keeps the bytes. Its own rows list none. So if HQ missed the version before one that has rightly shrunk, it keeps the fuller values until the farm sees the clash and sums again |
| A new webhook's mark, and the list of removed ones | Its leader passes over them. The takeover waits for an upgraded leader, and may then page again for what is still unanswered |
| `below_rate`, and its period | A 0.5.0 machine shows the reason, and numbers such a span by the rule's catalogue |
| An alert's `InDoubt`, from a farm that was upgraded before HQ | A 0.5.0 machine drops it. The record is then complete too soon, as on 0.5.0, or has a partial revision that lists nothing |
| The table of lost counts | It is unknown there, and so left alone |

### Ending it for 0.3.0 and 0.4.0

They are refused as 0.2.0 was. That deleted the gates on new steps, the stand-in answers to cuts, the doubt of alerts with no sum, and the wait for a welcome.
The refusal of changes beside such an HQ machine stays, since it is all that keeps a hold from being confirmed and lost.
