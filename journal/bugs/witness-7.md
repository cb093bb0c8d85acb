# witness-7: Windsnap's own snapshots by hand use up people's 20

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** One stream of each of 24 turbines is steadily 5 s late. All ring at once, and the link goes down as the records are saved. A person asks for a snapshot.
- **Expected.** It is taken, as the first that anybody has asked for.
- **Got.** 429, "already has 20 snapshots by hand". There are 24, all by `windsnap`.
- **How often.** 2 of 2, and the control passed 1 of 1. In the control nothing is late.
- **Cause.** `askForArrivals` (`hq/judge/arrival.go`) makes one for each rule and turbine, with no limit, and they count towards people's.

**Open.** No fix has been tried.
