// Package trial keeps a change on trial, in a file, so that a machine which nobody can reach goes back by itself.
//
// Whoever wants a change calls Try, and restarts. Each start calls Start before it does anything with the change, and then
// Pass or Fail. A change that never gets that far is undone after a few starts. Every step is one atomic write, so a
// power cut leaves the step before or the one after.
package trial

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
)

// MostStarts is how often a change is started. One is too few, since the power may fail.
const MostStarts = 3

// State is all that a File has, as JSON.
type State[T any] struct {
	// Kept is what last passed. It is zero at first.
	Kept   T   `json:"kept"`
	Trying *T  `json:"trying,omitempty"`
	Starts int `json:"starts,omitempty"`
	// Undone is what the last trial was of, if that failed, and Why says in plain words how.
	Undone *T     `json:"undone,omitempty"`
	Why    string `json:"why,omitempty"`
}

// File is safe for concurrent use.
type File[T any] struct {
	fs   vfs.FS
	path string

	writing sync.Mutex
	mu      sync.Mutex // Is never held while the disk is.
	state   State[T]
}

// Open reads a file, which need not exist. With an error too it returns a File, which is empty.
func Open[T any](disk vfs.FS, path string) (*File[T], error) {
	f := &File[T]{fs: disk, path: path}
	data, err := durable.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	var state State[T]
	if err == nil {
		err = json.Unmarshal(data, &state)
	}
	if err != nil {
		return f, fmt.Errorf("read %s: %w", path, err)
	}
	f.state = state
	return f, nil
}

// State returns values that must not be changed.
func (f *File[T]) State() State[T] {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.state
}

// Start returns what to run, and whether that is on trial. A start that can't be counted ends the trial.
func (f *File[T]) Start() (_ T, isOnTrial bool) {
	switch s := f.State(); {
	case s.Trying == nil:
	case s.Starts >= MostStarts:
		f.Fail(fmt.Sprintf("the machine stopped %d times before it was well", s.Starts))
	default:
		err := f.change(func(s *State[T]) { s.Starts++ })
		if err == nil {
			return *s.Trying, true
		}
		f.Fail(err.Error())
	}
	return f.State().Kept, false
}

// Try has the next start run a change.
func (f *File[T]) Try(change T) error {
	return f.change(func(s *State[T]) { *s = State[T]{Kept: s.Kept, Trying: &change} })
}

// Pass keeps what is on trial.
func (f *File[T]) Pass() error {
	return f.change(func(s *State[T]) {
		if s.Trying != nil {
			*s = State[T]{Kept: *s.Trying}
		}
	})
}

// Keep takes a change that needs no trial.
func (f *File[T]) Keep(change T) error {
	return f.change(func(s *State[T]) { *s = State[T]{Kept: change} })
}

// GoBack is Keep for a change from before one that was undone, which stays noted.
func (f *File[T]) GoBack(change T) error {
	return f.change(func(s *State[T]) { *s = State[T]{Kept: change, Undone: s.Undone, Why: s.Why} })
}

// Fail undoes what is on trial. If that can't be written, the next start counts as another try.
func (f *File[T]) Fail(why string) {
	if trying := f.State().Trying; trying != nil {
		f.Refuse(*trying, why)
	}
}

// Refuse notes a change as undone, whether or not it has been tried.
func (f *File[T]) Refuse(change T, why string) {
	f.writing.Lock()
	defer f.writing.Unlock()
	next := State[T]{Kept: f.State().Kept, Undone: &change, Why: why}
	_ = f.write(next)
	f.set(next)
}

func (f *File[T]) change(edit func(*State[T])) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	next := f.State()
	edit(&next)
	err := f.write(next)
	if err == nil {
		f.set(next)
	}
	return err
}

func (f *File[T]) set(s State[T]) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.state = s
}

func (f *File[T]) write(s State[T]) error {
	file, err := durable.Replace(f.fs, f.path, must.Get(json.MarshalIndent(s, "", "  ")))
	if err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	return file.Close()
}
