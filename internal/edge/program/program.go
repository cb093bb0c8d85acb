// Package program keeps the programs that an edge has had over the link, and starts the right one.
//
// The service can write only its data folder, so the installed program is never replaced. It is the launcher: it reads
// programs/choice, and does the work itself or runs a later release as its child (launch.go). So a program that can't
// start, crashes or hangs is undone by one that is known to work. A launcher stays for years, so every later release must
// keep to what it expects: the choice's fields, the variable, and the exit status.
//
//	programs/choice        a trial.State of a Program
//	programs/SUM           a program, named by its digest
//	programs/SUM.parts/N   a package's body, as far as it has come
//
// Each file is complete and synced before it gets its name, and the choice names only programs that are. So a power cut
// at any moment leaves a choice that starts.
//
// # Formats
//
// A program may write or send only what the release of Store.Formats reads, since it may yet go back to that one, and works beside it meanwhile.
// MakeFinal raises that number. A release that changes a format therefore writes the new one only once Formats has reached its records.Release.
// The test in internal/testbed/formats fails on any that is new, until it is listed as held back.
package program

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/edge/trial"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	choiceFile = "choice"
	// Processor is this machine's, as packages name it.
	Processor = runtime.GOOS + "/" + runtime.GOARCH
	// WellWithin is how much longer than its trial a program has to pass that.
	WellWithin = 5 * sample.Minute
	// mostOutages is how often a program may go back only for want of headquarters, before that counts against it.
	mostOutages = 3
)

// Program is one that has come over the link. The zero value is the installed one.
type Program struct {
	Head signed.Head `json:"head"`
	// Formats is that of the data folder, or zero for the installed program's.
	Formats int `json:"formats,omitempty"`
	// Before is what it can go back to, until it is final.
	Before *Program `json:"before,omitempty"`

	// Order has brought it, and asked for a Trial of that length.
	Order sample.Time `json:"order,omitempty"`
	Trial sample.Time `json:"trial,omitempty"`
	// Left is the order whose program has last gone back to this one.
	Left sample.Time `json:"left,omitempty"`
	// Unwatched is how many of the rules' turbines went unjudged just before.
	Unwatched int `json:"unwatched,omitempty"`
	// Outages counts its trials in which only headquarters' answer was missing. IsExcused says that it may have another.
	Outages   int  `json:"outages,omitempty"`
	IsExcused bool `json:"excused,omitempty"`
}

func (p Program) isInstalled() bool { return p.Head == signed.Head{} }

func (p Program) is(other *Program) bool {
	return other != nil && other.Head == p.Head && other.Order == p.Order
}

// manifest is zero for the installed program, and for a choice that is damaged.
func (p Program) manifest() signed.Manifest {
	m, _ := p.Head.Read()
	return m
}

// Installed is the release of the launcher, and the formats that it writes.
type Installed struct {
	Release string
	Formats int
}

// Store is one process's view of the folder. It is safe for concurrent use, and only what changes something waits for the disk.
type Store struct {
	fs        vfs.FS
	dir       string
	installed Installed
	choice    *trial.File[Program]
	running   Program
	switched  atomic.Bool
}

// open returns a Store with an error too, whose choice is then the installed program.
func open(fs vfs.FS, data string, installed Installed) (s *Store, err error) {
	s = &Store{fs: fs, dir: fs.PathJoin(data, datadir.Programs), installed: installed}
	s.choice, err = trial.Open[Program](fs, fs.PathJoin(s.dir, choiceFile))
	return s, err
}

// Begin counts a start, and returns the Store of the program that is to run. With an error too it does, for the installed one.
func Begin(fs vfs.FS, data string, installed Installed) (*Store, error) {
	s, err := open(fs, data, installed)
	s.running, _ = s.choice.Start()
	if !s.running.isInstalled() && signed.Compare(installed.Release, s.running.manifest().Release) >= 0 { // Somebody has upgraded it at the site.
		s.running, err = Program{}, s.choice.Keep(Program{})
	}
	return s, err
}

// Running returns the program of this process, and whether that is on trial.
func (s *Store) Running() (_ Program, isOnTrial bool) {
	state := s.choice.State()
	if s.running.is(&state.Kept) { // It may have been made final.
		return state.Kept, false
	}
	return s.running, s.running.is(state.Trying) || s.running.is(state.Undone)
}

// Release returns a program's.
func (s *Store) Release(p Program) string {
	if p.isInstalled() {
		return s.installed.Release
	}
	return p.manifest().Release
}

// Formats returns the generation of records that this process may write.
func (s *Store) Formats() int {
	p, _ := s.Running()
	if p.isInstalled() {
		return s.installed.Formats
	}
	return p.Formats
}

// Failure returns the last order whose program has gone back by itself for good, and why.
func (s *Store) Failure() (order sample.Time, why string) {
	if state := s.choice.State(); state.Undone != nil && !state.Undone.IsExcused {
		return state.Undone.Order, state.Why
	}
	return 0, ""
}

// HasSwitched reports whether another program should run by now. The process should then end with ErrSwitch.
func (s *Store) HasSwitched() bool { return s.switched.Load() }

func (s *Store) switchUnless(err error) error {
	if err == nil {
		s.switched.Store(true)
	}
	return err
}

// MayTry says why an order's package is not to be tried, or returns nil.
func (s *Store) MayTry(m signed.Manifest, order sample.Time) error {
	if signed.Compare(s.installed.Release, m.Release) >= 0 { // Begin would drop it, as any launcher does.
		return fmt.Errorf("release %s is no later than %s, which is installed at the site: give it a higher number before any plus", m.Release, s.installed.Release)
	} else if p, _ := s.Running(); p.Left == order { // Headquarters may have been put back from a disk image.
		return errors.New("it has gone back from that since it was ordered: start the upgrade again, if it is wanted")
	}
	return nil
}

// Try has the next start run a program that has been unpacked.
func (s *Store) Try(p Program) error {
	before, _ := s.Running()
	for before.Before != nil && before.Before.Before != nil { // Of those further back, only the last that was final is kept.
		before.Before = before.Before.Before
	}
	if undone := s.choice.State().Undone; p.is(undone) {
		p.Outages = undone.Outages
	}
	p.Before, p.Formats = &before, s.Formats()
	return s.switchUnless(s.choice.Try(p))
}

// Pass ends the trial well.
func (s *Store) Pass() error { return s.choice.Pass() }

// Fail ends it badly. After an outage the program may have another.
func (s *Store) Fail(why string, isOutage bool) {
	p := s.running
	if isOutage {
		p.Outages++
		p.IsExcused = p.Outages < mostOutages
	}
	s.choice.Refuse(p, why)
	s.switched.Store(true)
}

// GoBack has the next start run the program before, with no blame on this one.
func (s *Store) GoBack() error {
	p, _ := s.Running()
	if p.Before == nil {
		return fmt.Errorf("release %s is final", s.Release(p))
	}
	before := *p.Before
	before.Left = p.Order
	return s.switchUnless(s.choice.Keep(before))
}

// MakeFinal raises the formats to the running program's, and gives up the way back.
func (s *Store) MakeFinal() error {
	p, _ := s.Running()
	p.Before, p.Formats = nil, p.manifest().Formats
	return s.choice.Keep(p)
}
