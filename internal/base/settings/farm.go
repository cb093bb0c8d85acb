package settings

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/windsnap/windsnap/internal/base/must"
)

// FarmKeys are the only settings that headquarters may give an edge. Any other, such as one that is added later, stays the machine's own.
var FarmKeys = []string{"hold_mb", "hq", "hq_standby", "influx", "link_copies", "link_mbps", "links", "mqtt", "outbox_mb", "receivers", "site"}

// LinkKeys are those of FarmKeys that can cut an edge off from headquarters.
var LinkKeys = []string{"hq", "hq_standby", "link_copies", "link_mbps", "links"}

// MaxFarmText bounds a farm's settings, which every edge keeps.
const MaxFarmText = 32 << 10

const edgesKey = "edges"

type table = map[string]any

// Farm is the settings that headquarters keeps for a farm: some FarmKeys for every edge, and more in a table [edges.NAME].
type Farm struct{ tree table }

// ParseFarm checks all that can be checked without an edge's file. Its errors call the text "the settings".
func ParseFarm(text string) (Farm, error) {
	const name = "the settings"
	if len(text) > MaxFarmText {
		return Farm{}, fmt.Errorf("%s have %d bytes, and may have %d", name, len(text), MaxFarmText)
	}
	var typed struct {
		Edge
		Edges map[string]Edge `toml:"edges"`
	}
	var f Farm
	if err := decode(name, []byte(text), &typed); err != nil {
		return f, err
	}
	if err := decode(name, []byte(text), &f.tree); err != nil {
		return f, err
	}
	if slices.ContainsFunc(typed.Links, func(l Link) bool { return l.From != "" }) {
		return f, errors.New("a link's from is one machine's address: leave it out, so that each edge keeps its own, or list the links under [edges.NAME]")
	}
	for _, edge := range append([]string{""}, f.Edges()...) {
		if err := f.check(edge); err != nil && edge != "" {
			return f, fmt.Errorf("[edges.%s]: %w", edge, err)
		} else if err != nil {
			return f, err
		}
	}
	return f, nil
}

// ReadFarm is ParseFarm with no checks, for a text that has passed them.
func ReadFarm(text string) (f Farm, err error) {
	err = toml.Unmarshal([]byte(text), &f.tree)
	return f, err
}

func (f Farm) check(edge string) error {
	for _, key := range f.Keys(edge) {
		if slices.Contains(FarmKeys, key) {
			continue
		} else if key != strings.ToLower(key) {
			return fmt.Errorf("write %s in small letters", key)
		}
		return fmt.Errorf("%s can be set only on the machine, in its own file", key)
	}
	given := f.given(edge)
	if math.IsNaN(given.LinkMbps) || math.IsInf(given.LinkMbps, 0) {
		return errors.New("link_mbps must be a number")
	}
	if site, err := url.Parse(given.Site); given.Site != "" && (err != nil || site.Host == "" || site.User != nil || site.Scheme != "https" && site.Scheme != "http") {
		return errors.New(`site must be the pages' address, such as "https://farm3.example.com"`)
	}
	file, addrs := Edge{Node: Node{Name: edge}, HQ: []string{"hq:1"}}, slices.Concat(given.AllHQ(), []string{given.MQTT, given.Influx})
	for i, l := range given.Links { // The file that suits them best.
		if math.IsNaN(l.Mbps) || math.IsInf(l.Mbps, 0) {
			return errors.New("a link's mbps must be a number")
		}
		file.Links, addrs = append(file.Links, Link{Name: l.Name, From: fmt.Sprint("::", i+1)}), slices.Concat(addrs, l.HQ, l.Standby)
		if len(l.HQ) > 0 {
			file.HQ = l.HQ
		}
		if len(l.Standby) > 0 {
			file.Standby = l.Standby
		}
	}
	for _, addr := range addrs {
		if _, port, err := net.SplitHostPort(addr); err == nil {
			if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
				return fmt.Errorf("the port of %q must be from 1 to 65535", addr)
			}
		}
	}
	_, err := f.Over(file, nil)
	return err
}

// Text returns the settings in one form, whatever their layout and comments were.
func (f Farm) Text() string { return string(must.Get(toml.Marshal(f.tree))) }

func (f Farm) section(edge string) table {
	edges, _ := f.tree[edgesKey].(table)
	own, _ := edges[edge].(table)
	return own
}

// Edges lists those that have a table of their own.
func (f Farm) Edges() []string {
	edges, _ := f.tree[edgesKey].(table)
	return slices.Sorted(maps.Keys(edges))
}

// OwnKeys lists what is set in an edge's own table.
func (f Farm) OwnKeys(edge string) []string { return slices.Sorted(maps.Keys(f.section(edge))) }

// Keys lists what is set for an edge.
func (f Farm) Keys(edge string) []string { return slices.Sorted(maps.Keys(f.values(edge))) }

func (f Farm) values(edge string) table {
	all := table{}
	maps.Copy(all, f.tree)
	delete(all, edgesKey)
	own := f.section(edge)
	if own["links"] != nil {
		delete(all, "link_mbps")
	}
	maps.Copy(all, own)
	return all
}

func (f Farm) given(edge string) (e Edge) {
	must.Do(toml.Unmarshal(must.Get(toml.Marshal(f.values(edge))), &e)) // ParseFarm has checked the types.
	return e
}

// Receivers lists an edge's, as far as the farm's settings give them.
func (f Farm) Receivers(edge string) []Receiver { return f.given(edge).Receivers }

// Over returns an edge's file with the farm's settings in place of its own, but for some keys.
func (f Farm) Over(file Edge, except []string) (Edge, error) {
	given, e := f.given(file.Name), file
	keys := slices.DeleteFunc(f.Keys(file.Name), func(key string) bool { return slices.Contains(except, key) })
	if slices.Contains(keys, "links") && len(given.Links) > 0 {
		e.LinkMbps = 0
	}
	for i, l := range given.Links {
		if j := slices.IndexFunc(file.Links, func(own Link) bool { return own.Name == l.Name }); j >= 0 && l.From == "" {
			given.Links[i].From = file.Links[j].From
		}
	}
	for _, key := range keys {
		e.field(key).Set(given.field(key))
	}
	return e, e.validateFarmKeys()
}

// Misfit names the keys of a farm's settings that an edge's file can't take.
type Misfit struct {
	Keys []string
	Why  error
}

// Fit is Over, but also leaves out as few keys as it must to fit a valid file. Only LinkKeys can clash, since only those depend on others.
func (f Farm) Fit(file Edge, except []string) (Edge, *Misfit) {
	e, why := f.Over(file, except)
	if why == nil {
		return e, nil
	}
	keys := slices.DeleteFunc(f.Keys(file.Name), func(key string) bool { return !slices.Contains(LinkKeys, key) || slices.Contains(except, key) })
	e, _ = f.Over(file, slices.Concat(except, keys))
	for i := 0; i < len(keys); i++ {
		fewer := slices.Delete(slices.Clone(keys), i, i+1)
		if more, err := f.Over(file, slices.Concat(except, fewer)); err == nil {
			e, keys, i = more, fewer, -1 // One that didn't fit may do so beside this.
		}
	}
	return e, &Misfit{keys, why}
}

var edgeFields = reflect.VisibleFields(reflect.TypeFor[Edge]())

func (e *Edge) field(key string) reflect.Value {
	for _, field := range edgeFields {
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); name == key {
			return reflect.ValueOf(e).Elem().FieldByIndex(field.Index)
		}
	}
	panic("no setting is called " + key)
}

// Digest stands for the value of a key. It is empty if that is not set.
func (e *Edge) Digest(key string) string {
	value := e.field(key)
	if value.IsZero() || value.Kind() == reflect.Slice && value.Len() == 0 {
		return ""
	}
	text, _ := json.Marshal(value.Interface()) // Only a file's "nan" has none.
	return fmt.Sprintf("%.8x", sha256.Sum256(text))
}

// Differs reports whether some keys have other values in other settings.
func (e *Edge) Differs(other *Edge, keys ...string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return e.Digest(key) != other.Digest(key) })
}

// Changes lists the keys that some edge gets otherwise than from earlier settings.
func (f Farm) Changes(old Farm) []string {
	edges := slices.Concat([]string{""}, f.Edges(), old.Edges())
	return slices.DeleteFunc(slices.Clone(FarmKeys), func(key string) bool {
		return !slices.ContainsFunc(edges, func(edge string) bool { return !reflect.DeepEqual(f.values(edge)[key], old.values(edge)[key]) })
	})
}

// WithChanges returns the settings with each key set or taken out as it was between two others.
func (f Farm) WithChanges(from, to Farm) Farm {
	apply := func(own, from, to table) table {
		out := maps.Collect(maps.All(own))
		for _, key := range FarmKeys {
			if reflect.DeepEqual(from[key], to[key]) {
				continue
			} else if out[key] = to[key]; to[key] == nil {
				delete(out, key)
			}
		}
		return out
	}
	tree, edges := apply(f.tree, from.tree, to.tree), table{}
	for _, edge := range slices.Concat(f.Edges(), to.Edges()) {
		if own := apply(f.section(edge), from.section(edge), to.section(edge)); len(own) > 0 {
			edges[edge] = own
		}
	}
	if tree[edgesKey] = edges; len(edges) == 0 {
		delete(tree, edgesKey)
	}
	return Farm{tree}
}

// With returns the settings with one key set for an edge, or for all if that is empty. The value is TOML, or else plain text. Nil takes the key out.
func (f Farm) With(edge, key string, value *string) Farm {
	tree := table{}
	maps.Copy(tree, f.tree)
	in := tree
	if edge != "" {
		edges, _ := tree[edgesKey].(table)
		edges, in = maps.Collect(maps.All(edges)), maps.Collect(maps.All(f.section(edge)))
		tree[edgesKey], edges[edge] = edges, in
		defer func() {
			if maps.DeleteFunc(edges, func(_ string, own any) bool { return len(own.(table)) == 0 }); len(edges) == 0 {
				delete(tree, edgesKey)
			}
		}()
	}
	var typed table
	switch {
	case value == nil:
		delete(in, key)
	case toml.Unmarshal([]byte("v = "+*value), &typed) == nil && len(typed) == 1:
		in[key] = typed["v"]
	case key == "hq" || key == "hq_standby":
		in[key] = strings.FieldsFunc(*value, func(r rune) bool { return r == ',' || r == ' ' })
	default:
		in[key] = *value
	}
	return Farm{tree}
}
