package simulation

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// inventory says what the data folders of a release hold. It lies beside them in the
// release's zip file. Never change or delete one of those: make the code open it.
type inventory struct {
	Stopped sample.Time
	// The secrets were drawn for these folders, and open nothing else.
	Token string
	User  api.SignIn
	// Answers is what each machine's API said, by path.
	Answers map[string]map[string]any
	// Saved has the checksums of the snapshots at headquarters, by alert. Unsent has
	// those of the snapshots that only the farm's outboxes hold.
	Saved, Unsent map[string]string
	// Linked has those of linked snapshots and recordings, which no list of alerts shows.
	Linked map[string]string
	// Pending alerts have been shown, and are not in the farm's ledger.
	Pending []string
}

const (
	releases      = "testdata/releases"
	inventoryFile = "inventory.json"
)

// storedFleet has the machines whose folders are kept.
func storedFleet(rules ...rule) *script {
	s := small(rules...)
	s.hq = 2
	return s
}

func TestEveryReleasesFoldersOpen(t *testing.T) {
	files, _ := filepath.Glob(releases + "/*.zip") // The pattern is valid.
	if len(files) == 0 {
		t.Fatal("there are no folders in", releases)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { reopen(t, file) })
		})
	}
}

func reopen(t *testing.T, file string) {
	r, finish := newRun(t, storedFleet())
	defer finish()
	r.build()
	folders, err := zip.OpenReader(file)
	r.check(err)
	defer folders.Close()
	var want inventory
	text, err := fs.ReadFile(folders, inventoryFile)
	r.check(err)
	r.check(json.Unmarshal(text, &want))

	r.token = want.Token
	hq, farm := r.groups[0], r.groups[1]
	for _, m := range slices.Concat(hq.machines, farm.machines) {
		r.halt(m, true)
		r.install(m, folders)
	}
	time.Sleep(time.Until(want.Stopped.UTC()) + time.Hour)
	start := func(g *group) {
		for _, m := range g.machines {
			r.boot(m)
		}
		for _, m := range g.machines {
			r.compareAnswers(m, &want)
		}
	}

	// First each side by itself, so that neither can make up for what the other has lost.
	start(hq)
	r.compareSums(want.Saved)
	r.compareSums(want.Linked)
	if status := r.signIn(hq.machines[0], want.User); status != http.StatusOK {
		r.Errorf("the user's password gets the status %d", status)
	}
	for _, m := range hq.machines {
		r.halt(m, false)
	}
	start(farm)

	for _, m := range hq.machines {
		r.boot(m)
	}
	time.Sleep(time.Duration(deadline))
	r.compareSums(want.Saved)
	r.compareSums(want.Unsent)
	for _, id := range want.Pending {
		if a, err := hq.api.Alert(r.ctx, id); err != nil || a.Revision == 0 {
			r.Errorf("the pending alert %s has no record at headquarters: %+v, %v", id, a, err)
		}
	}
	if got, count := len(r.list(hq)), len(want.Saved)+len(want.Unsent)+len(want.Pending); got != count {
		r.Errorf("headquarters lists %d alerts, want %d", got, count)
	}
}

// install gives a machine that is off its stored folder, and the credentials in that.
func (r *run) install(m *machine, folders fs.FS) {
	folder, err := fs.Sub(folders, m.name)
	r.check(err)
	dir := r.TempDir()
	r.check(os.CopyFS(dir, folder))
	m.creds, err = trust.Load(dir)
	r.check(err)
	m.disk, m.api, m.group.api = memdisk.New(), r.client(m), r.client(m.machines...)
	r.check(fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(folder, name)
		r.check(err)
		r.check(durable.MakeDir(m.disk, path.Join(dataDir, path.Dir(name))))
		file, err := durable.Replace(m.disk, path.Join(dataDir, name), data)
		r.check(err)
		return file.Close()
	}))
}

func (r *run) answer(m *machine, path string) (answer any) {
	address, err := url.Parse(path)
	r.check(err)
	body, err := m.api.Get(r.ctx, address.Path, address.Query())
	for waited := 0; err != nil && (address.Path == "/trends" || address.Path == "/events") && waited < 60; waited++ { // A machine first compares those with its fellows'.
		time.Sleep(time.Second)
		body, err = m.api.Get(r.ctx, address.Path, address.Query())
	}
	r.check(err)
	defer body.Close()
	r.check(json.NewDecoder(body).Decode(&answer))
	return answer
}

func (r *run) signIn(m *machine, as api.SignIn) int {
	body, err := json.Marshal(as)
	r.check(err)
	browser := http.Client{Transport: r.webTransport()}
	response, err := browser.Post("https://"+m.addr()+api.Prefix+"/session", "application/json", bytes.NewReader(body))
	r.check(err)
	defer response.Body.Close()
	return response.StatusCode
}

func (r *run) compareAnswers(m *machine, want *inventory) {
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	r.check(m.api.WaitReady(ctx))
	if len(want.Answers[m.name]) == 0 {
		r.Errorf("the inventory has nothing of %s", m.name)
	}
	for path, before := range want.Answers[m.name] {
		r.compare(m.name+" "+path, before, r.answer(m, path))
	}
}

// unstored are the fields that are worked out for each answer, and may be reworded.
var unstored = []string{"headline", "detail", "timing_reason", "coverage", "check", "link_up"}

// statedLag finds the one stored fact that only the words of a timing's reason give.
var statedLag = regexp.MustCompile(`came up to \S+`)

// compare wants all of an old answer in a new one, which may have more fields.
func (r *run) compare(where string, before, now any) {
	switch before := before.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for name, value := range before {
			if !slices.Contains(unstored, name) {
				r.compare(where+"."+name, value, fields[name])
			} else if name == "timing_reason" {
				r.compare(where+"."+name, statedLag.FindString(fmt.Sprint(value)), statedLag.FindString(fmt.Sprint(fields[name])))
			}
		}
	case []any:
		items, _ := now.([]any)
		if len(items) != len(before) {
			r.Errorf("%s has %d items, and had %d", where, len(items), len(before))
			return
		}
		for i := range before {
			r.compare(fmt.Sprintf("%s[%d]", where, i), before[i], items[i])
		}
	default:
		if now != before {
			r.Errorf("%s is %v, and was %v", where, now, before)
		}
	}
}

func (r *run) compareSums(want map[string]string) {
	for id, sum := range want {
		if got := r.checksum(id); got != sum {
			r.Errorf("the snapshot of %s is %s, and was %s", id, got, sum)
		}
	}
}

// checksum covers an alert's state and every sample of its download from headquarters, in any order.
func (r *run) checksum(alert string) string {
	d, err := r.groups[0].api.Download(r.ctx, client.SampleRequest{Alert: alert})
	r.check(err)
	defer d.Close()
	var lines []string
	r.check(d.Each(func(s *api.Sample) error {
		line := fmt.Sprintf("%s %d %d %d %d %x %d", s.Stream, s.Incarnation, s.Seq, s.Source, s.Offset, s.Bits.Value, s.Quality)
		for _, c := range s.Consumed {
			line += fmt.Sprintf(" %s %d %d %d", c.Stream, c.Incarnation, c.First, c.Last)
		}
		lines = append(lines, line)
		return nil
	}))
	slices.Sort(lines)
	return fmt.Sprintf("%s, %d samples, %x", d.Manifest.Picture.Alert.State, len(lines), sha256.Sum256([]byte(strings.Join(lines, "\n"))))
}
