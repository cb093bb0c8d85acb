# seed-71700199: a complete record has two runs of samples, and doesn't declare that

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A clock steps back 60 s in a blackout, and its Sparkplug backlog comes in no order. Some samples of the stamps that came twice stay on the wrong side of the step, beside their twins. The record has both for 1.8 s, and lists no restart there.

**Open.** Why `unstack` leaves those, and why the source stage finds no overlap, was not traced. The seed is expected to fail.
