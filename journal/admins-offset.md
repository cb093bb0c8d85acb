# How far back an admin's offset reaches

## The problem

A slow clock and a steady delay give the same input. The farm takes over 10 minutes for a clock, and less for a delay. An admin could correct that, but only for later samples ([caveat-7](bugs/caveat-7.md)).
An offset of 0 has two meanings: "those times were right all along", and "I have just set that clock".

## Options

| Option | Verdict |
|---|---|
| Every 0 moves back what the farm had moved | Built once. It withdrew the true alerts of a clock that had been mended ([pry-8](bugs/pry-8.md)), and lost switches ([pry-11](bugs/pry-11.md)) |
| Only if the request says so | Safe, but the plain command would go on leaving alerts at times that the admin has called wrong |
| If the source stays as late, unless the request says `from_now` | Chosen. A clock that has been set changes its lag, so the input tells the two meanings apart |

The last is wrong for an admin who sets 0, and mends the clock over 20 s later. That admin's word is false meanwhile, and misdates new samples too.
If the farm saw that clock step back, it moves nothing, since the two runs would lie on each other.

## Decisions

- **The samples say where the run begins,** and not the ledger's list of offsets. A clock that is 40 s slow has no entry there, and a word that corrects a typing error follows another word.
- **Nothing records progress.** Reading back and moving give the same result on samples that are half moved, so a new primary starts again. It does for an hour, or if the ledger has an unfinished move.
- **Four minutes at a step,** oldest first if the samples go back, and newest first if they go forward. They then land on times that others have left. Snapshots wait for one step, and not for all.
- **Changes follow their gateway's periodic sensor,** by the offsets that the ledger has had for that. Another lane's primary may have moved its samples already.

## What the tests found

- Signs of life are in farm time, so their watch took the word for a step back. A switch's alerts and records waited for a minute.
- A complete record that waits for samples to be dated was asked about again only when some cut changed, or after 10 minutes. The uplink now asks every 5 s.

## On real processes

Somebody else tried a wrong offset and its correction, one in the future, one that was 2 s out, two words 6 s and 21.5 s apart, each edge killed in turn from 21 s after the word, and a blackout then.
Each ended with its alerts, a switch's too, confirmed at their true times, and with complete records. The four runs that compared first revisions' samples found them unchanged. A trend row moved to its right period with its exact count.

Moving 10 minutes of 400 sensors at 10 Hz, 2.4 M samples, took under 45 s from the first step, on a busy machine. It cost about 30 s of processor time over three edges, 90 MB more memory on one, and 23 MB on each of two disks.
The slowest write meanwhile took 0.12 s, and one soon after 1.4 s. In proportion, a day of that turbine would take over an hour of one core, and 3 GB on each disk.

## What stays

- Samples that move to before their rule began are `predated`, and raise nothing.
- A gateway with only changes shows no lag, so nothing of it moves.
- A historian whose offset the farm has changed since is mended back to that change.
- Its cost on a day of a full turbine is not measured.
