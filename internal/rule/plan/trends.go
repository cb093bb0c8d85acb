package plan

// LiveSteps returns the steps that work on samples, and whose outputs a snapshot has.
func (c *Condition) LiveSteps() []Step {
	if c.OnTrends {
		return nil
	}
	return c.Steps
}
