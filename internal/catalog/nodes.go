package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const longestNode = 400

// wholeNodeID is an OPC UA node id as text. It may have placeholders for its turbine.
var wholeNodeID = regexp.MustCompile(`^(ns=\d{1,5};|nsu=[^;\pC]+;)?(i=\d{1,10}|s=[^;\pC]+|g=[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|b=[A-Za-z0-9+/]+=*)$`)

// nodes reads a row's node ids. One with {n} stands for those of a whole set.
func (s *sheet) nodes(count int) []string {
	if s.text("node") == "" {
		return nil
	}
	nodes := splitNames(s.Text(s.at["node"])) // Every space within an id is part of it.
	if len(nodes) != 1 || !strings.Contains(nodes[0], "{n}") {
		return nodes
	}
	numbered := make([]string, count)
	for i := range numbered {
		numbered[i] = strings.ReplaceAll(nodes[0], "{n}", strconv.Itoa(i+1))
	}
	return numbered
}

func (k *Kind) nodeFaults() (faults []string) {
	if len(k.Nodes) > 0 && len(k.Nodes) != k.Count {
		faults = append(faults, fmt.Sprintf("there are %d nodes, and the count is %d: give one for each sensor, or one with {n} for the sensor's number", len(k.Nodes), k.Count))
	}
	if len(k.Nodes) > 0 && len(k.Registers) > 0 {
		faults = append(faults, "give a node or a register, not both")
	}
	for _, node := range k.Nodes {
		if len(node) > longestNode || !wholeNodeID.MatchString(node) {
			return append(faults, fmt.Sprintf("%.60q is not an OPC UA node id, such as ns=2;s=WTUR.W or ns=3;i=1001", node))
		}
	}
	return faults
}

// Node returns the OPC UA node id of one of the kind's sensors on a turbine.
func (k *Kind) Node(t *Turbine, sensor int) string {
	number := strconv.Itoa(t.ID)
	node := strings.ReplaceAll(k.Nodes[sensor], "{turbine}", number)
	return strings.ReplaceAll(node, "{turbine name}", cmp.Or(t.Name, number))
}
