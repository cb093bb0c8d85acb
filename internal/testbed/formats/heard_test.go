package formats

func init() {
	heldBack["edge/log.Query.Heard "] = "it is not stored, and an edge that lacks it sends more, which is heard alike: TestAbridgedEntriesAreHeardAsWholeOnesAre"
}
