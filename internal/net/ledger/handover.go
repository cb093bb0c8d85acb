package ledger

// HandOver offers the lead to a member, if this machine has it and that one votes and keeps up.
func (g *Group) HandOver(name string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.roster.byName(name)
	if s == nil || s.ID == g.self.ID || !g.leads() || !s.Voter || !g.present(*s) || g.contacts[name].card.Slow {
		return
	}
	g.node.TransferLeader(s.ID)
	g.advance()
}
