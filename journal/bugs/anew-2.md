# anew-2: If an OPC UA server's answers to both edges stall for over 3 s and no sensor reports meanwhile, its values are unknown for that time, so a gated or `for` alert can be missed

**Found by** an independent test of the latest fixes.

- **0.4.0:** no. A regression of 70f4d819.
- **Steps:** a server with only report-on-change nodes goes on sampling, while its answers are held for 6 s. Every change is queued and delivered. One turbine's oil is hot for 1 s in the stall (`only while pump`), and another's for 12 s around it (`for 10s`).
- **Expected:** 5 alerts, as 0.4.0 gives.
- **Got:** 3. Those two never come, not even as provisional. The other records list 6.5 s as `source_silent`.
- **Cause:** opcua/pauses.go `lose` makes every value unknown between dated readings. That holds even for the pump at the instant at which the same server dated the oil's change. A doubt (keep the value, mark it unsure) would keep the alerts, and still mend inlet-3.
- **How often:** 2 of 2. A stall of only one of the two sessions loses nothing.

**Open.** It is the cost of inlet-3 (rank 1), so that stays. Monitoring the server's CurrentTime would tell a stall from a hang; no time.
