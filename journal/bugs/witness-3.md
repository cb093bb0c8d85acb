# witness-3: A clear at headquarters is answered 200 and then dropped, if late input has moved its alert

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** A rule with `clear manually` rings on a gateway's live samples, and the fault passes. The link goes down. A person clears the alert at HQ. The backlog then moves it 6 s earlier. The link returns.
- **Expected.** Nothing is active.
- **Got.** The alert in its place is active, and stays so. The first now says "it was withdrawn" in place of the person, and `waits_for_farm` has gone, as if the farm had done it.
- **How often.** 3 of 3, and the control passed 1 of 1. In the control the backlog comes after the link's return.
- **Cause.** `act` (`edge/state/people.go`) clears only if `alert.Cleared == 0`, and a withdrawal has set that. So `Stopped` is never set, and `passClear` has nothing to carry to the moved alert.

**Open.** No fix is in force.
