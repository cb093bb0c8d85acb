# A quick tier of tests, and recorded answers

## The problem

All of the tests took 45 minutes and 10 GB on two cores, and only two places heeded `-short`.
Nothing showed that a change of mechanism left the answers alone, since the checks allow several right ones.

Every figure here is from a 32-core machine with a load of 50 to 120, which inflates processor time. None is from a quiet one.

## The tier

| What | CPU-seconds |
|---|--:|
| Building the program, from an empty cache | 330 to 360 |
| Then compiling, vetting and linking the tests | 350, and 83 each later time |
| `-short` as it was, without the simulation | 776 |
| First try: without the 138 tests that took over a second, and with five stories | 552 with linking: 326 s on two cores. The first time, 792: 546 s |
| Now: without those over 0.3 s in the 21 costliest packages, and with three stories | 294, without linking |

The first try's processes took at most 1.7 GB together, compilers included. The largest test process now takes 1.0 GB.
So on two cores the tier should take about 3 minutes, 5 the first time after the program was built, and 8 from an empty cache. Those three are worked out from the table.

The first try was a wrong guess: the tests' times, each taken alone, had added up to about 255 s.

- **`testing.Short()` in each slow test** is the usual way. It is 300 edits all over the tree, and each new story of the simulation would be in until somebody noticed.
- **A time budget,** which skips what is left, would test other things on each machine.
- **Chosen: a list in each costly package,** which `TestMain` turns into `-skip`. The simulation and the installer list what stays in. Planted forgeries stay in whatever they cost.

CI's audit with faults plays the story `one`, seed 8. It had no finding in four runs under that load, and seed 15 none in one.
Stories that stop several edges together were passed over, because overloaded edges were known to lose samples then (`audit-9308`, `audit-vanished`).

## The answers

A seed's record has a line for each alert that stands. 300 seeds on 6faf387b give 4,591 lines, and take 27 minutes of processor time. All were right, and seed 1010 was late.

The guess was that final answers hardly depend on the order of goroutines. They do: which unacknowledged samples were kept, where `farm_down` begins, and a clock's estimated offset.

| Record of | Compared with | Seeds that differ, of 300 |
|---|---|--:|
| One order | Another order of the same code | 67 and 59 |
| Two orders, without what differs between them | A third | 24 |
| Three orders, the same: 373 lines are partly or wholly open | 2ddcc297, which has changes to the engine | 21 |

Keeping only the seeds that never vary would have dropped those with the most races. So the record keeps every seed, and leaves open only the parts that varied.
