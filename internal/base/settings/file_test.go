package settings

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestLoad(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "edge.toml")
	want := Edge{
		Node: Node{Name: "e1", Data: "data", Listen: ":7400", Web: "127.0.0.1:7401", Peers: map[string]string{"e1": "e1:7400"}},
		Farm: 2, HQ: []string{"hq:7400"}, Ingest: ":7402", HoldMB: new(int64(0)),
	}
	if err := Save(path, want); err != nil {
		t.Fatal(err)
	}
	want.Data = filepath.Join(dir, "data")
	saved, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	clean := string(saved)
	for text, problem := range map[string]string{
		clean: "",
		"\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"):                    "",
		"\nhold_gb = 3\n" + clean:                                             `line 2: there is no setting called "hold_gb"`,
		"links = [{name = 'a'}, {name = 'b'}]\n" + clean:                      "link 2: it would take the same route",
		"links = [{name = 'a', from = 'eth1'}]\n" + clean:                     "link 1: from must be",
		"links = [{name = 'a', hq = ['a:1', 'b:1', 'c:1', 'd:1']}]\n" + clean: "in the same order",
		"links = [{}, {}, {}, {}, {}]\n" + clean:                              "at most 4",
		"link_mbps = fast\n" + clean:                                          "line 1:",
		strings.Replace(clean, "farm = 2", "", 1):                             "farm is missing",
		strings.Replace(clean, "':7402'", "'7402'", 1):                        "ingest must be a host and a port",
		strings.Replace(clean, "name = 'e1'", "name='e2'", 1):                 "peers must list this machine",
		"\xff\xfen\x00": "UTF-16",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := Load[Edge](path)
		if problem == "" && (err != nil || !reflect.DeepEqual(got, want)) {
			t.Errorf("got %+v, %v", got, err)
		}
		if problem != "" && (err == nil || !strings.Contains(err.Error(), problem)) {
			t.Errorf("want %q, got %v", problem, err)
		}
	}
}

// The launcher needs it, whichever release the file was written for.
func TestTheDataFolderIsFoundBesideUnknownKeys(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "edge.toml")
	if err := os.WriteFile(path, []byte("later = 1\ndata = 'here'\n[table]\ndata = 2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := DataOf(path); got != filepath.Join(dir, "here") {
		t.Errorf("the data folder is %q", got)
	}
}
