# witness-4: An alert stays pending, provisional and active at headquarters, with no id, if its rule went on trial

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** One edge of three is parted from the others, with a gateway, and reaches HQ. The rule is put on trial. The oil overheats for 15 s, and that edge tells HQ. The edge returns.
- **Expected.** The alert gets its id, and is withdrawn.
- **Got.** 75 s later it is still `pending`, `provisional` and active, with no snapshot id. By the code nothing ever changes that.
- **How often.** 3 of 3, and the control passed 1 of 1. In the control the limit is edited, and it has an id and is withdrawn in 3 s.
- **Cause.** The trial's hidden alert has the same id. So `Has` (`edge/state/notice.go`) drops what HQ hands back, a trial's alert is never marked unsent, and `decline` (`edge/uplink/recall.go`) passes it over since `farm.Alerts[id]` is there.

**Open.** No fix is in force.
