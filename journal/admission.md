# Admitting rules

## The problem

A rule was charged 4 bytes for each raw sample of its look-back, and nothing added rules up. On 16 turbines at 1 Hz, `read all sensors | change over 1 hour` was charged 230 MB and took 5.2 GB.
Steps don't keep samples. They keep a value for every 100 ms tick, whatever the sensor's rate, and 40 s of outputs besides.
Twenty rolling steps on all sensors of 54 turbines took 4.6 GB on one edge within 40 s, and unrelated alerts came up to 4.9 s late.

## Options

| Option | Verdict |
|---|---|
| Build the tasks and measure them | Not built. It allocates the gigabytes that it is meant to refuse |
| Measure at the farm, and stop a rule that takes too much | Not built. The harm is done by then, and whether a rule alerts would depend on timing |
| A formula over the plan | Chosen. It lives in package `stage`, beside what it describes, and a test compares it with the heap |

The formula puts those two rules at 5.0 and 8.5 GB, and both are refused. Its first version was up to 7% under the heap for five of 11 shapes of rule,
and 24% under for the change of a farm total, which follows each member twice. It now counts that, and adds 15%.

In a benchmark of 11 shapes, the stages alone took 10 to 64% of their estimated time. The rest is a guess at the edge's own work for each task and input.

## The budget

Edges report their cores and memory limit. Rules get a third of the memory and half of the cores, with one edge away, and at most 0.75 of a core an edge, because an edge's heavy rules run on one goroutine.
The first choice was a quarter of the memory. The `rules` scenario is estimated at 8.2 GiB and 2.6 cores, which left it under a tenth to spare on ten edges of 4 GiB.

A change that asks no more of a farm always passes. Otherwise a farm that had lost a machine could not have its rules narrowed.

## What real processes take

The first estimate was tried on real processes with nearly the largest rule that it admitted: five rolling steps and a comparison, on all sensors of 27 turbines.
It said 0.12 cores, and the three edges grew by 1.84. The guess was the channel that each group needs, which all rules share and which the estimate left out.
In a second run, 300 small rules grew the edges by 8 GB, while the machine's load reached 300.

Both were measured again, on the engine with prefix stages. Rules were added in this order to one farm of 27 turbines and three edges, and each figure is of 12 s, once.
The machine was shared, with a load of 60 to 95 on 18 cores.

| Added | Cores | Resident MiB | First estimate, cores | Now |
|---|---:|---:|---:|---:|
| A limit on all sensors | 0.11 | 260 | 0.02 | 0.13 |
| Three more | 0.19 | 10 | 0.06 | 0.20 |
| That large rule | 0.15 | 1,200 | 0.12 | 0.17 |
| 300 rolling means, each of one to three sensors on every turbine | 0.40 | 400 | 0.21 | 0.4 |

So the guess was a third of the answer. A channel takes about 4 µs a tick, and is now charged once for each group that any rule reads.
The rest was a task's own work for each input and each sensor, which the benchmark of the stages alone had hidden in a warm cache. The constants were fitted to these rows, so the last column is no test of them.

**The 8 GB were not the rules'.** The same sequence at a load of 150 grew the edges to 4 GB before the small rules were even added. In a heap profile, 1.5 of 2.4 GB were entries
in the mesh's frames and queues, on edges that got too little processor time to keep up. Tasks held 0.3 GB. Admission can't prevent that, since it can't know what else a machine runs.

Tasks that [rest](resting.md) take far less than this. They are still charged in full, since a fault can wake them all.

## With shared guards

`TestCost` in `edge/flow` had 5,580 awake tasks at 0.56 cores, against an estimate of 0.48. A value beyond a limit takes the detector's long path, which the estimate lacked. Each tested value is now charged 35 ns.
That was not enough: 3,600 then took 0.44 cores of an estimated 0.33, on a shared host. A task's own tick is now charged 6.5 µs in place of 3.
An edge's tasks run on all but one of its cores, so the cap of 0.75 is only for a rule across turbines. Tapes are charged the lesser of what rules want and what groups may have.

| Scenario | Cores | GiB, at most | Allowed |
|---|---:|---:|---|
| `three-edges` | 0.5 | 1.6 | 2 and 2.7 |
| `dense` | 1.1 | 8.8 | 8 and 10.7 |
| `rules` | 7.1 | 10.8 | 9 and 12 |
