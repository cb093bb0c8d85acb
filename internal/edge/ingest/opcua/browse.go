package opcua

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/catalog"
)

// mostBrowsed is how many references one Browse follows.
const mostBrowsed = 100_000

var errTooManyNodes = fmt.Errorf("the server has over %d nodes: browse only one of its folders", mostBrowsed)

// found is a node that browsing has come to.
type found struct {
	id         *ua.NodeID
	path       []string
	isVariable bool
	properties map[string]*ua.NodeID
}

// Browse lists the variables under a node that hold one number, or true or false. It leaves out those that describe the server itself.
func (c *Client) Browse(ctx context.Context, address catalog.Address, certificates []string, under string) ([]catalog.Variable, error) {
	s, err := c.open(ctx, address, certificates)
	if err != nil {
		return nil, err
	}
	defer s.close(ctx)
	root, err := s.nodeID(under)
	if err != nil {
		return nil, fmt.Errorf("%q is not a node id of this server", under)
	}
	nodes, err := s.walk(ctx, root)
	if err != nil {
		return nil, plain(err)
	}
	variables, err := s.describe(ctx, slices.DeleteFunc(nodes, func(n *found) bool { return !n.isVariable }))
	return variables, plain(err)
}

func (s *session) walk(ctx context.Context, root *ua.NodeID) ([]*found, error) {
	nodes, seen := []*found{{id: root}}, map[string]bool{root.String(): true}
	for i := 0; i < len(nodes); i++ {
		parent := nodes[i]
		children, err := s.children(ctx, parent.id)
		if _, isRefused := errors.AsType[refusedNode](err); isRefused && i > 0 {
			continue
		} else if err != nil {
			return nil, err
		}
		parent.properties = map[string]*ua.NodeID{}
		for _, child := range children {
			switch node, name := child.NodeID.NodeID, child.BrowseName.Name; {
			case child.NodeID.ServerIndex != 0 || node.Namespace() == 0:
			case child.ReferenceTypeID.IntID() == id.HasProperty:
				parent.properties[name] = node
			case !seen[node.String()]:
				seen[node.String()] = true
				nodes = append(nodes, &found{id: node, path: append(slices.Clip(parent.path), name), isVariable: child.NodeClass == ua.NodeClassVariable})
			}
		}
		if len(nodes) > mostBrowsed {
			return nil, errTooManyNodes
		}
	}
	return nodes, nil
}

// refusedNode is a server's answer about one node.
type refusedNode ua.StatusCode

func (r refusedNode) Error() string {
	return "the server does not list that node: " + nameOf(ua.StatusCode(r))
}

func (s *session) children(ctx context.Context, node *ua.NodeID) (children []*ua.ReferenceDescription, _ error) {
	first, err := ask[ua.BrowseResponse](ctx, s, &ua.BrowseRequest{
		View: &ua.ViewDescription{ViewID: ua.NewTwoByteNodeID(0)},
		NodesToBrowse: []*ua.BrowseDescription{{
			NodeID: node, ReferenceTypeID: ua.NewNumericNodeID(0, id.HierarchicalReferences), IncludeSubtypes: true,
			NodeClassMask: uint32(ua.NodeClassObject | ua.NodeClassVariable), ResultMask: uint32(ua.BrowseResultMaskAll),
		}},
	})
	if err != nil {
		return nil, err
	}
	for results, pages := first.Results, 0; pages+len(children) <= mostBrowsed; pages++ {
		if len(results) != 1 {
			return nil, ua.StatusBadUnknownResponse
		} else if results[0].StatusCode&ua.StatusBad != 0 {
			return nil, refusedNode(results[0].StatusCode)
		}
		if children = append(children, results[0].References...); len(results[0].ContinuationPoint) == 0 {
			return children, nil
		}
		next, err := ask[ua.BrowseNextResponse](ctx, s, &ua.BrowseNextRequest{ContinuationPoints: [][]byte{results[0].ContinuationPoint}})
		if err != nil {
			return nil, err
		}
		results = next.Results
	}
	return nil, errTooManyNodes
}

func (s *session) describe(ctx context.Context, nodes []*found) (variables []catalog.Variable, err error) {
	// read gives an attribute of each node or, with a name, of that property of it.
	read := func(attribute ua.AttributeID, property string) []any {
		ids := make([]*ua.NodeID, len(nodes))
		for i, n := range nodes {
			if ids[i] = n.properties[property]; ids[i] == nil {
				ids[i] = n.id
			}
		}
		values, failure := s.read(ctx, attribute, ids)
		err = errors.Join(err, failure)
		return values
	}
	if ranks := read(ua.AttributeIDValueRank, ""); err == nil { // Arrays may not fit an answer.
		all := nodes
		nodes = nil
		for i, n := range all {
			if dimensions, _ := ranks[i].(int32); dimensions <= 0 {
				nodes = append(nodes, n)
			}
		}
	}
	values, types, intervals := read(ua.AttributeIDValue, ""), read(ua.AttributeIDDataType, ""), read(ua.AttributeIDMinimumSamplingInterval, "")
	units, ranges := read(ua.AttributeIDValue, "EngineeringUnits"), read(ua.AttributeIDValue, "EURange")
	if err != nil {
		return nil, err
	}
	for i, n := range nodes {
		typ, _ := types[i].(*ua.NodeID)
		isPlain := typ != nil && typ.Namespace() == 0 && typ.IntID() >= id.Boolean && typ.IntID() <= id.Double
		if _, err := numberOf(values[i]); errors.Is(err, errNoNumber) && (values[i] != nil || !isPlain) { // A failed sensor has no value.
			continue
		}
		v := catalog.Variable{Path: n.path, Node: s.nodeText(n.id), IsSwitch: isPlain && typ.IntID() == id.Boolean}
		if interval, _ := intervals[i].(float64); interval > 0 {
			v.FastestHz = 1000 / interval
		}
		if unit, ok := contentOf(units[i]).(*ua.EUInformation); ok {
			v.Unit = unit.DisplayName.Text
		}
		if limits, ok := contentOf(ranges[i]).(*ua.Range); ok {
			v.Min, v.Max = limits.Low, limits.High
		}
		variables = append(variables, v)
	}
	return variables, nil
}

func contentOf(value any) any {
	if object, ok := value.(*ua.ExtensionObject); ok {
		return object.Value
	}
	return nil
}
