package settings

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/windsnap/windsnap/internal/base/signed"
)

// Load reads an edge's or a headquarters machine's settings. A relative data folder is
// taken from the file's own folder.
func Load[T Edge | HQ](path string) (T, error) {
	var s T
	if err := Read(path, &s); err != nil {
		return s, err
	}
	var node *Node
	var files []*string
	var err error
	switch s := any(&s).(type) {
	case *Edge:
		node, err = &s.Node, s.validate()
	case *HQ:
		node, files, err = &s.Node, []*string{&s.Backup}, s.validate()
	}
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	for _, file := range append(files, &node.Data, &node.WebCert, &node.WebKey) {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return s, nil
}

// DataOf returns an edge's data folder, also if the file has keys of a later release. It is "" if the file doesn't say.
func DataOf(path string) string {
	var s struct {
		Data string `toml:"data"`
	}
	if _ = Read(path, &s); s.Data == "" || filepath.IsAbs(s.Data) { // Known keys are decoded beside unknown ones.
		return s.Data
	}
	return filepath.Join(filepath.Dir(path), s.Data)
}

// Read decodes any TOML file into v. It refuses a key that v has no place for, with its line.
func Read(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return decode(path, text, v)
}

func decode(path string, text []byte, v any) error {
	if bytes.HasPrefix(text, []byte("\xff\xfe")) || bytes.HasPrefix(text, []byte("\xfe\xff")) {
		return fmt.Errorf("%s is saved as UTF-16: save it as UTF-8", path)
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s, line %d: there is no setting called %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("%s, line %d: %s", path, line, inPlainWords(bad))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// inPlainWords leaves Go's types out of an error.
func inPlainWords(bad *toml.DecodeError) string {
	words, key := strings.TrimPrefix(bad.Error(), "toml: "), bad.Key()
	_, kind, isMismatch := strings.Cut(words, " of type ")
	if !isMismatch || len(key) == 0 {
		return words
	}
	var takes string
	switch {
	case kind == "string":
		takes = "a text in quotes"
	case kind == "bool":
		takes = "true or false"
	case strings.HasPrefix(kind, "float"):
		takes = "a number"
	case strings.HasPrefix(kind, "int"):
		takes = "a whole number"
	case strings.HasPrefix(kind, "[]"):
		takes = "a list in square brackets"
	case strings.HasPrefix(kind, "map["):
		takes = "a table"
	default:
		return words
	}
	return key[len(key)-1] + " takes " + takes
}

// Save writes v as a TOML file.
func Save(path string, v any) error {
	text, err := toml.Marshal(v)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, text, 0o600)
}

func (n *Node) validate() error {
	switch {
	case n.Name == "":
		return errors.New("name is missing: give this machine a name")
	case n.Data == "":
		return errors.New("data is missing: name a folder for this machine's data")
	case n.Peers[n.Name] == "":
		return fmt.Errorf("peers must list this machine, %q, with the address at which others reach it", n.Name)
	}
	err := errors.Join(address("listen", n.Listen), address("web", n.Web))
	for name, addr := range n.Peers {
		err = errors.Join(err, address("peers."+name, addr))
	}
	return err
}

func (e *Edge) validate() error {
	if e.Farm < 1 {
		return errors.New("farm is missing: give the farm's number, from 1")
	}
	return errors.Join(e.Node.validate(), address("ingest", e.Ingest), e.validateFarmKeys())
}

func (e *Edge) validateFarmKeys() error {
	switch {
	case len(e.HQ) == 0:
		return errors.New("hq is missing: list the addresses of headquarters' machines")
	case !slices.Contains([]string{"", "late", "never", "always"}, e.LinkCopies):
		return fmt.Errorf(`link_copies is %q: write "late", "never" or "always"`, e.LinkCopies)
	case e.LinkMbps < 0, e.HoldMB != nil && *e.HoldMB < 0, e.OutboxMB != nil && *e.OutboxMB < 0:
		return errors.New("link_mbps, hold_mb and outbox_mb cannot be below zero")
	}
	err := errors.Join(e.validateField(), e.validateLinks())
	for _, addr := range e.HQ {
		err = errors.Join(err, address("hq", addr))
	}
	for _, key := range e.UpgradeKeys {
		if bad := signed.CheckPublicKey(key); bad != nil {
			err = errors.Join(err, fmt.Errorf("upgrade_keys: %w", bad))
		}
	}
	for _, addr := range e.Standby {
		err = errors.Join(err, address("hq_standby", addr))
	}
	return err
}

func (e *Edge) validateField() (err error) {
	if e.Influx != "" {
		err = errors.Join(err, address("influx", e.Influx))
	}
	if e.MQTT != "" {
		err = errors.Join(err, address("mqtt", e.MQTT))
	}
	return err
}

func address(key, value string) error {
	if _, _, err := net.SplitHostPort(value); err != nil {
		return fmt.Errorf("%s must be a host and a port, such as \"10.0.0.5:7400\", and is %q", key, value)
	}
	return nil
}
