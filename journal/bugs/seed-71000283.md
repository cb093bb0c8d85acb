# seed-71000283: a switch's alert ends early when its fast clock is put right in an outage

**It shows** as an alert that ends at 47 s, where the checker wants 62 s. A reboot at 48.6 s put right a clock that was 5 s fast.

**Not diagnosed.** It may be the checker's fault. One lead: a move voids samples, but not the signs of life that came with them.
