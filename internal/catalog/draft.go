package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// draftHz is the rate that a draft gives a sensor, if its server can sample that fast.
const draftHz = 10

// Variable is a number that an OPC UA server offers.
type Variable struct {
	Path       []string // The names of its folders, and then its own.
	Node, Unit string
	Min, Max   float64
	IsSwitch   bool
	FastestHz  float64 // Zero if the server names no limit.
}

var notInAName = regexp.MustCompile(`[^\pL\pN]+`)

// nameFrom makes one of the last parts of a server's path, with room for a suffix.
func nameFrom(path []string, parts int) string {
	words := strings.Fields(notInAName.ReplaceAllString(strings.Join(path[max(0, len(path)-parts):], " "), " "))
	return strings.TrimSpace(fmt.Sprintf("%.*s", MaxName-10, strings.Join(words[max(0, len(words)-mostNameWords+1):], " ")))
}

// Draft writes a sensor sheet for a server's variables, and says why it has left any out.
// Each reports on change, since a server need not send a value that has stayed the same.
func Draft(variables []Variable) (sheet []byte, leftOut []string) {
	c, namesakes, taken := &Catalog{Models: make([]Model, 1)}, map[string]int{}, map[string]bool{}
	for _, v := range variables {
		namesakes[Fold(nameFrom(v.Path, 1))]++
	}
	for i, v := range variables {
		k := Kind{
			ID: sample.KindID(len(c.Kinds)), Name: nameFrom(v.Path, 1), Component: cmp.Or(Fold(nameFrom(v.Path[:len(v.Path)-1], 1)), defaultComponent),
			Count: 1, Hz: min(draftHz, cmp.Or(v.FastestHz, draftHz)), OnChange: true, Nodes: []string{v.Node}, Min: v.Min, Max: v.Max,
		}
		if namesakes[Fold(k.Name)] > 1 {
			k.Name = nameFrom(v.Path, 2)
		}
		if taken[Fold(k.Name)] || k.Name == "" {
			k.Name = strings.TrimSpace(fmt.Sprintf("%s n%d", k.Name, i+1))
		}
		if textFault("unit", v.Unit) == "" {
			k.Unit = v.Unit
		}
		if v.IsSwitch {
			k.Class = Switch
		} else if k.LooksLikeDirection() {
			k.Class = Direction
		}
		if faults := k.faults(); len(faults) > 0 {
			leftOut = append(leftOut, k.Name+": "+faults[0])
		} else if len(c.Kinds) == MaxKinds {
			return c.SensorSheet(), append(leftOut, fmt.Sprintf("%d more: a catalogue has %d kinds of sensor at most", len(variables)-i, MaxKinds))
		} else {
			c.Kinds, c.Models[0].Kinds, taken[Fold(k.Name)] = append(c.Kinds, k), append(c.Models[0].Kinds, k.ID), true
		}
	}
	return c.SensorSheet(), leftOut
}
