package formats

func init() {
	const asked = "it is not stored, and an edge that lacks it answers without it, which the asker waits out"
	heldBack["edge.inspectionAsk.HeardIn "], heldBack["edge.inspection.HeardIn "], heldBack["edge.heardLately."] = asked, asked, asked
	heldBack["edge.inspectionAsk.TakenAfter "] = asked
	heldBack["edge/presence.Pace.IsFull "] = "it is not stored, and 0.6.0 passes over the key"
	const onTrial = "it counts only during a trial of settings, in whose turn no edge goes back, and 0.6.0 passes over the key"
	heldBack["edge.takenSettings.MustHear "], heldBack["edge/source.Heard."] = onTrial, onTrial
	heldBack["edge/program.Program.left "] = "0.6.0 passes over the key, and follows orders as it always has"
}
