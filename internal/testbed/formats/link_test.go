package formats

func init() {
	const briefed = "it is not stored. A deputy of 0.6.0 passes over the key, and one that lacks it goes by Until alone, and assumes nothing of headquarters"
	heldBack["edge/uplink.Briefing.RoundTrip "], heldBack["edge/uplink.Briefing.Skills "], heldBack["edge/uplink.Skills."] = briefed, briefed, briefed
	const ordered = "no edge stores it, and only a machine that says it keeps order is relied on for that: TestAnEarlierHeadquartersGetsNothingThatMustFollow"
	for _, start := range []string{"Checked.", "Up.24 ", "Up.25 ", "Welcome.KeepsOrder "} {
		heldBack["snapshot/records."+start] = ordered
	}
	const undated = "it is not stored. A farm of 0.6.0 passes over the key, and a new leader that lacks it may say not_arrived once, as it always has"
	for _, start := range []string{"Welcome.Undated ", "Holdings.Undated ", "Undated."} {
		heldBack["snapshot/records."+start] = undated
	}
	heldBack["snapshot/records.Skip.Joined "] = "0.6.0 passes over the key, and takes a waiver's span for one hole, as it always has. The ledger decides nothing by it"
	const early = "it is not stored, and either end of 0.6.0 gives or gets the Welcome that it always has: TestAWelcomeIsEarlyOnlyForAFarmThatKnowsOfThat"
	for _, start := range []string{"Hello.TakesEarly ", "Welcome.IsEarly ", "Down.22 "} {
		heldBack["snapshot/records."+start] = early
	}
}
