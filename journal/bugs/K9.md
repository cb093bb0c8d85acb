# K9: three seeds give a confirmed alert a wrong end, standing or value

**Found by** a sweep of the simulation.

**State.** Open. Seed 6000691 now passes in two orders, which may be chance. The other two fail in both.

- In 6000541 a switch returns to normal, and its batch gateway is cut off 3 s later and then dies. The farm hears too little to clear the alert, and the check wants it cleared.
  The check may be at fault, for holding the value past the gateway's last batch. That is a guess from the script, and was not traced.
- In 240271 both budgets are zero. A farm's total is confirmed while one turbine is cut off, and keeps its value when that backlog comes 46 s later. By then the other turbines' samples are probably gone,
  so the span should have been declared unjudged. Why it was not is unknown.

**Tests.** Both seeds are expected failures in `known/INDEX.txt`.
