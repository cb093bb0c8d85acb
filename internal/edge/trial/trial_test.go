package trial_test

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/trial"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// machine loses its power before each start.
type machine struct {
	disk *memdisk.Disk
	*trial.File[string]
}

func trying(change string) *machine {
	m := &machine{disk: memdisk.New()}
	must.Do(durable.MakeDir(m.disk, "/data"))
	m.start()
	must.Do(m.Keep("old"))
	must.Do(m.Try(change))
	return m
}

func (m *machine) start() (string, bool) {
	m.disk = m.disk.Crash(rand.New(rand.NewPCG(1, 1)))
	m.File = must.Get(trial.Open[string](m.disk, "/data/trial"))
	return m.Start()
}

func (m *machine) wantStart(t *testing.T, want string, wantTrial bool) {
	t.Helper()
	if runs, isOnTrial := m.start(); runs != want || isOnTrial != wantTrial {
		t.Fatalf("it runs %q, on trial: %v; want %q and %v", runs, isOnTrial, want, wantTrial)
	}
}

func TestChangeThatPassesIsKept(t *testing.T) {
	m := trying("new")
	m.wantStart(t, "new", true)
	must.Do(m.Pass())
	m.wantStart(t, "new", false)
}

func TestChangeThatFailsIsUndone(t *testing.T) {
	m := trying("new")
	m.wantStart(t, "new", true)
	m.Fail("no link")
	m.wantStart(t, "old", false)
	if s := m.State(); *s.Undone != "new" || s.Why != "no link" {
		t.Errorf("it says %+v", s)
	}
}

func TestChangeThatNeverGetsWellIsUndone(t *testing.T) {
	m := trying("new")
	for range trial.MostStarts {
		m.wantStart(t, "new", true)
	}
	m.wantStart(t, "old", false)
	m.wantStart(t, "old", false)
}

func TestStartThatCannotBeCountedIsNoTrial(t *testing.T) {
	m := trying("new")
	m.disk.SetFree(0)
	if runs, isOnTrial := m.Start(); runs != "old" || isOnTrial || m.State().Undone == nil {
		t.Errorf("it runs %q, with %+v", runs, m.State())
	}
}
