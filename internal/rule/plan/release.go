package plan

// NewStep returns the words of a step that an edge of the previous release would misread, or "".
func (c *Condition) NewStep() string {
	if c.OnTrends {
		return "a time of over an hour"
	}
	for _, g := range c.While {
		if g.Within > 0 {
			return g.Step()
		}
	}
	for _, s := range c.Steps {
		if s.Op == Band || s.Curves != nil {
			return s.Text
		}
	}
	if c.UsesStations() {
		return "a sensor of the farm"
	}
	return ""
}
