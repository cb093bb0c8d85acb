# trace-6: A lone edge's true alert is withdrawn if that edge is away when the others return

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** A farm reads a turbine by Modbus. Two edges lose power. The third alerts, and HQ gets the alert. The third loses power, and the other two return.
- **Expected.** The alert waits 3 minutes, and is not withdrawn for want of samples. Its record says `edges_away`.
- **Got.** It is withdrawn 50 s after its sample, with "the rule raises no alert at this time". Its record says `farm_down` for the time in which the farm raised it.
- **Repeats.** 2 of 2. The control passed 2 of 2. The load met it on OPC UA (seed 2). There it stood again once the edge was back, and other alerts' ends were taken back meanwhile.
- **Cause.** `internal/edge/keep/doubt.go`, `Blind`, doubts a time only with two edges away. In a standstill one edge's log can have the only copy. So the hole is not `LostByFarm`, and `internal/edge/flow/holes.go`, `givesUp`, waits 60 s as for a source.
- **Elsewhere.** MQTT at QoS 0, and so Sparkplug. Also one edge that is parted from the others but reaches HQ, which hands its alert back to them.

**Open.** No fix is in force.
