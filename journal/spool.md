# A spool for what edges read

## The problem

An edge that reads a turbine held each message in memory while it decided who was to write it, waited at the gate, and sent it to the lane's primary. That takes under a second on a healthy farm, and seconds on one that is short of processor time.
Nothing holds a turbine back meanwhile, and OPC UA notifications were acknowledged at once. If both readers then died, those seconds were gone ([audit-9308](bugs/audit-9308.md)). Two earlier fixes had only shortened the waits.

## Options

Only the last was built. The others lost on reasoning.

| Option | Against |
|---|---|
| Poll no more until the last answer is kept | It loses every sample that the crash would, and more at each slow moment. With a failed disk it stops alerting |
| Only put off the acknowledgement | It makes "taken" true, and saves nothing: a new process has no session. Modbus has nothing to put off |
| Both edges append all to their sample logs | Every sample is then judged twice, or needs a kind of entry that reads, the census and the audit of strays all pass over |
| Spool a message only if it is not known to be kept after 0.3 s | Far fewer bytes, but half of the second is spent first, on a timer that is late just when it matters |
| **A file of its own, for every message** | Disk wear, and a new format |

The spool's goroutine needs only the disk. Nobody waits for it, so a slow disk delays no alert: it only delays acknowledgements, which also go once the farm has the message.

## After a crash

The next process drops the messages that another edge's status says are kept, compares the rest with the logs, and writes what they lack under its first time of arrival. That is the code by which a standby fills in.
It never vouches. A value that it changes is in doubt from the end of its messages, and the writer is told to compare again.
To end every value there was the first plan. That would have made switches unknown for a whole restart wherever another edge had gone on.

A stream names its sensors, with a checksum of what each reads. Each message goes to the sensors that those names stand for at its time, if they are read alike.
At first it had only a digest of their ids. That lost what an edge had read before it heard of an import, and everything if the ledger no longer had the old catalogue, which it keeps only for rules.

Two edges that recover at one instant both write, and so does one that dies again. A test of both found each sample served once, but for one seam on a server that stamps each client's readings, as at any handover.

## What it costs

Encoding takes 16 ns and 5 bytes for a float32 whose time the others share, and up to 12 bytes otherwise (`BenchmarkSpoolingAMessage`). The first form coded each time against the one before, and took 9.5 bytes.
Two edges do that, against about 1,250 ns a sample in all. Each also syncs up to ten times more a second. No whole farm was timed.

## On crowded cores

The audit's story `blackout`, with seeds 9104 and 9308, ran on one or two cores of a machine whose load was 25 to 120. Most runs shared those cores with a second audit.

| Build | Runs | Lost OPC UA or Modbus samples |
|---|---:|---|
| Without the spool | 9 | In 3, all of seed 9104 |
| With it | 11 | In none of the 9 that settled |

The other two ran on the same two cores at the highest load, and ended before the farm had caught up. They report `polled-but-lost` and `acknowledged-but-lost` on every protocol. The Modbus spans that were read are listed as `not_arrived` or `farm_unreachable`, so those runs show nothing either way.
The builds did not run at the same load, so this says nothing of what the spool costs.

## What is left

A power cut still takes what has not been synced: the last 100 ms, or more on a disk that is slow. If the only disks that have a message never return, it is lost.
