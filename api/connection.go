package api

import (
	"cmp"
	"fmt"
	"strings"
)

// Connection is one edge machine's to a turbine that the farm reads itself, by OPC UA or Modbus.
type Connection struct {
	Turbine   int    `json:"turbine"`
	Address   string `json:"address"`
	Edge      string `json:"edge"`
	Connected bool   `json:"connected"`
	// Writing says that the farm's samples now come by this connection. The other stands by.
	Writing  bool     `json:"in_use"`
	Problem  string   `json:"problem,omitempty"`  // Why it is not connected, in plain words.
	Warnings []string `json:"warnings,omitempty"` // What is wrong with some of its sensors, in plain words.
}

// Trouble returns the connection's problem, or else its warnings.
func (c *Connection) Trouble() string { return cmp.Or(c.Problem, strings.Join(c.Warnings, " ")) }

// Troubles sums up a farm's connections that have a problem or a warning.
type Troubles struct {
	Turbines []int        `json:"turbines"`
	Examples []Connection `json:"examples"` // Of up to three of them, the worst first.
}

// Lines says that in plain words.
func (t *Troubles) Lines() (lines []string) {
	if t == nil {
		return nil
	}
	for _, c := range t.Examples {
		lines = append(lines, fmt.Sprintf("turbine %d at %s, from %s: %s", c.Turbine, c.Address, c.Edge, c.Trouble()))
	}
	if len(t.Turbines) > len(t.Examples) {
		lines = append(lines, "in all, there is trouble with the connections to "+Numbered("turbine", t.Turbines))
	}
	return lines
}
