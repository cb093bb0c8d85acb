# backlog-bytes: samples cross the link again

**Found by** small `long-backlog` and `stages` on crowded cores, once in five runs each, and by seeds 620000142 and 78000066.

**How it shows.** A backlog behind live data has a rule with a window raise and withdraw dozens of provisional alerts. The farm then sends 14% more than promise 9 allows. In the seeds, samples are sent again just after their acknowledgement: 620000142 does so in 9 of 16 orders, also on 0.6.0's engine with the fixes that followed it.

**Open.** Not traced. Both scenarios stay out of CI for it.
