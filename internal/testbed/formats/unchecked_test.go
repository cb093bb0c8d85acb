package formats

func init() {
	heldBack["edge/log.Query.Unchecked "] = "it is not stored, and an edge that lacks it gives the same headers, for more work"
}
