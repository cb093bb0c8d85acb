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

## What the estimate misses

One run on real processes tried nearly the largest rule that is admitted: five rolling steps and a comparison, on all sensors of 27 turbines. The machine was shared, with a load average of about 40 on 32 cores.

| | Estimated | The three edges grew by |
|---|---|---|
| Memory | 818 MiB | 1,928 MiB resident |
| Cores | 0.12 | 1.84 |

Unrelated alerts took at most 0.37 s at the farm while it started, and 0.21 s afterwards.
So **the estimate of processor time is far too low for a rule that reads many groups.** The likely cause is the channel that each group needs, which all rules share and which the estimate leaves out. No profile was taken.
It should be charged once for each group that any rule reads.

A second run added 300 small rules on those turbines, estimated at 0.27 cores and 570 MiB. The machine's load reached 300 meanwhile, the edges fell behind, and they grew by 8 GB.
That run says nothing about the estimate, and was not repeated.
