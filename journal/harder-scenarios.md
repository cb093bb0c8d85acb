# Six harder scenarios

The earlier scenarios had failures only on the kindest wiring, ten edges in every farm, one sort of link and equal farms.
So no figure said what a failure costs on a real farm, whether three edges are enough, or how headquarters takes the return of half a fleet.
`site-failure`, `dips`, `three-edges`, `dense`, `low-orbit` and `many-farms` ask those questions. Each was frozen before any tuning.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| How is an edge kept to its cores? | Processor affinity, besides `GOMAXPROCS` | Threads in system calls don't count towards `GOMAXPROCS`. A control group needs privileges. `backlog` was frozen already, and has only `GOMAXPROCS` |
| Which of three edges dies? | The leader | A drawn edge leads in some runs of a seed and not in others, which would give each figure two values |
| How do fast and slow turbines get vibration at 1 kHz? | They are models of their own | A turbine's own rate holds for all its sensors, so 36 of 180 would have lacked it. Dropping those rates would have made the traffic even |
| Who makes a handover? | The link, as a function of its seed and the time since the story's origin | As faults in the story, the checker would have excused late alerts after each. The function also gives the line's capacity over any span, for `link_use` |
| What is a returning farm's floor? | The payload that came, over its line rate | Samples times `link_bits_per_sample` would count idle traffic, which made that 21 to 28 bits in `many-farms` |
| How is an earlier release measured? | `--engine` swaps only the edges and headquarters | Its own `bench` lacks the stories, and its generators and link lack what they need |

## Wrong guesses

- **Grid faults 8 s apart.** The second raised nothing, since an episode ends only after 10 s back inside its limit. They are at least 13 s apart.
- **A catalogue of only 11 kinds.** Headquarters starts with the reference kinds, and refuses to give their ids another meaning. The others stay, in no model.
- **The checker knew one link.** It allowed every alert 300 ms for the way to headquarters, which is 280 ms too many on low orbit.
- **A run stopped waiting for partial records** once any machine was gone for good. That is right only for an edge.

## Before any speed work, on a shared machine

Single runs, mostly two at a time on four cores of an AMD EPYC virtual machine, whose 32 cores had a load average of 55 to 180.
None is at full size, so none is a result. Every record ended complete, and every violation was a late alert.

| Run | Late alerts | Lone pictures' p99, s | Slowest picture, s | Edge cores | MiB an edge | Disk bytes a copy | Also |
|---|---|---|---|---|---|---|---|
| `site-failure --small` | 1 | 25.9 | 27.3 | 1.35 | 362 | 18.5 | |
| `dips --small` | 0 | 12.3 | 12.3 | 0.84 | 279 | 23.1 | |
| The same on 0.3.0's engine | 1 | 8.9 | 11.3 | 0.75 | 279 | 23.3 | |
| `three-edges --small` | 0 | 0.64 | 0.64 | 0.57 | 247 | 17.7 | Survivors use 14% |
| `dense --small` | 0 | 0.63 | 0.79 | 0.62 | 245 | 11.4 | Survivors use 16% |
| `dense --small --turbines 24 --seed 11` | 0 | 0.62 | 0.92 | 1.66 | 851 | 11.4 | |
| `low-orbit --small` | 0 | 0.15 | 0.73 | 0.38 | 162 | 9.1 | |
| `low-orbit --turbines 24 --seed 11` | 598 | 20.8 | 77.0 | 1.16 | 277 | 9.3 | Payload is 8% of the line |
| `many-farms --small` | 0 | 0.39, of those that stayed | 18.2 | 0.33 | 81 | 54.3 | Last record 3.0 s after the return |
| `many-farms --farms 10 --seed 11` | 2 | 18.6, of those that stayed | 283 | 1.63 | 300 | 42.1 | Last record 11.9 s after the return |

Causes were not looked for. These stand out:

- `site-failure` and `dips` have pictures of 10 to 27 s on six turbines. `three-edges`, whose only fault is a death, has none over 1 s.
- On low orbit with data waiting, the farm mostly sent 1 to 2.4 Mbps into a line of 7 to 22, and the modem's queue dropped nothing. The small size has too little data to show that.
- Checking a small run on `site`'s wiring took 23 to 110 s. In a profile of `dips`, two thirds of the checker's time went to comparing the samples of alerts' own downloads.
