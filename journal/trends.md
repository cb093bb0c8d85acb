# Trends

**Problem.** A trial as a diagnostics engineer could not say since when a bearing had been warming: the log keeps hours, and HQ only snapshots.
Ten-minute values of 90,000 sensors a farm must equal an offline calculation after any fault, take under 1% of the link and 5% of an edge, and slow no picture.
Figures are from a shared AMD EPYC machine under heavy load, so CPU shares are rough and wall times are high.

## Summing

| Option | Cost for a sample | Verdict |
|---|---|---|
| A tap in each source stage | About 2 ns (estimated) | It is on the live path, most kinds have no feed, and a failover or late sample needs a second way anyhow |
| `Fetch` every group at a period's end | Over 100 ns from disk | It also marks groups as served, so each backlog would be sifted for all 57 kinds |
| **Read the log every 20 s, while it is in memory** | 8 ns by batch, 31 ns on `site`'s wiring | Chosen. Rising times count as they stand, and anything else goes to `series.Read`. A property test holds the two equal |

That is 0.9% of the edges' CPU in `single` at 20 turbines, and 0.7% in `site` at 12. On 6 turbines of that wiring with no rules, a steady 9 minutes with a period's end took 3.1%. No run was at full size.
Report-on-change kinds do use `Fetch`, once a period, since only their source stage knows how long a value was known.

## Knowing what to sum again

The ledger's late spans were the obvious signal, and are not enough: they list only what a rule has read, and are forgotten once the tasks have seen them.
Comparing a row's time with an entry's would rest on clocks. So each edge answers for its own log, by digests of entry ids, until it has a row that covers them. One mechanism serves late input, strays, failovers and blackouts.

**Wrong guess:** that summing a whole period again would be rare enough not to matter. Lanes move as a farm's gateways first connect, so every split farm read its first period twice.
On 6 turbines that took 5.1 s at the primaries, 3.1 s at the edges that answered, and about 3 s of the collector's, where all else took 100 s. Accounts and sums now go by the minute. Gathering periodic samples again fell from 4.35 s, for 8 minutes of data, to 0.24 s, for 5.5.
Report-on-change kinds are still fetched whole, twice, in such a period: 3.6 s, and up to 2 s at the edges that answer.

## Keeping and copying

| Option | Verdict |
|---|---|
| HQ's Raft log | 1.8 MB a farm every ten minutes would queue with alerts |
| Pebble | Least code, but a damaged table spoils a key range that can span all farms, and a failed manifest write ends the process. Trends must never stop an edge |
| A file for each period, or each day and kind | An import of one turbine's year is 53,000 or 22,000 synced writes |
| **Two append-only files for each farm's day** | Chosen. Damage costs one chunk, and retention deletes files |
| Cursors and acknowledgements | A new leader or a restored HQ has no cursor, and would offer 22 M keys |
| **Pulling by digests** | Chosen, for edges, the link, HQ's machines and backups alike. Incompressible rows take 0.59% of the link |

Every edge keeps the whole farm's rows. Two copies by placement would need a fifth of the disk on ten edges, but two thirds on three, and rules would need remote reads.
Decimal or 16-bit values would save a third, and be harder to explain than float32.

A year of one sensor on 90 turbines is 4.7 M rows. With a third of the days summed up in six-hour steps, the page drew in 5.0 s, and with all in 0.6 to 1.1 s, of which the API took 0.2 to 0.3.
That store had only that sensor. Importing it took 240 s at a load of 130, mostly in CSV and JSON.

## Rules on trends

| Option | Verdict |
|---|---|
| The usual stages, on time compressed 6,000 times | Their 3 s of staleness would be five hours, and tasks need waivers and seals that rows can't give |
| The rows inside each alert's record | About 100 kB an alert for two days of a farm, through both ledgers |
| **A pure function of rows, run by the leader and again at HQ** | Chosen. Blocks that are aligned on the epoch give a window the same bits wherever a calculation begins |

**What failed:** the first leader raised an alert from imported rows that it alone had, and died. Its successor found no value, and withdrew the alert.
Now a leader waits up to a minute for a second edge to have its rows, and a missing value withdraws nothing.

Restoring trends before the archive would let a restore that is cut short run again, but would mix another fleet's rows in before the archive refused. They go second.
