package archive

// Depose is the ledger's.
func (a *Archive) Depose(leader string, heirs []string, favouredOnly bool) {
	a.group.Depose(leader, heirs, favouredOnly)
}
