package settings

// Budgets returns an edge's hold_mb and outbox_mb, as far as the farm's settings give them.
func (f Farm) Budgets(edge string) (holdMB, outboxMB *int64) {
	given := f.given(edge)
	return given.HoldMB, given.OutboxMB
}
