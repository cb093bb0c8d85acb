package formats

func init() {
	heldBack["edge/log.Query.Heard "] = "it is not stored, and an edge that lacks it sends more, which is heard alike: TestAbridgedEntriesAreHeardAsWholeOnesAre"
	heldBack["edge/log.Query.ArrivedBy "] = "it is not stored, and an edge that lacks it also sends what arrived later, which is not heard in the span: TestAFetchForHearingsReadsNothingOfABacklogThatCameAfterIt"
}
