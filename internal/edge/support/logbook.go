// Package support gathers what an edge's process knows of itself, for a support bundle: its log, and its profiles.
//
// The service can't read the system's journal, so it keeps the end of its own log in the data folder. That is
// written without a sync, and never holds up whoever logs. The runtime writes a crash there too, for the next start to find.
package support

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	// logKept is how much of the log a bundle gets. Memory and the file have up to twice that.
	logKept = 1 << 20
	// crashKept has the goroutine that crashed, which comes first.
	crashKept = 64 << 10
	// savePause spares a disk that fails, since each try after a failure writes all of the file.
	savePause = time.Minute
)

// Logbook is an io.Writer of whole lines.
type Logbook struct {
	path    string
	written chan struct{}
	closing chan struct{}
	work    sync.WaitGroup

	mu   sync.Mutex
	text []byte
	// saved is how much of text the file has, and cuts how often its start has been dropped.
	saved, cuts int
}

// OpenLogbook goes on with the log in a folder. If the disk fails, it keeps that in memory alone.
func OpenLogbook(dir string) *Logbook {
	b := &Logbook{path: filepath.Join(dir, "log.txt"), written: make(chan struct{}, 1), closing: make(chan struct{})}
	_ = os.Mkdir(dir, 0o700)
	earlier, _ := os.ReadFile(b.path)
	crashPath := filepath.Join(dir, "crash.txt")
	crash, _ := os.ReadFile(crashPath)
	for _, text := range [][]byte{earlier, crash[:min(len(crash), crashKept)]} {
		if text = bytes.TrimRight(text, "\x00\n"); len(text) > 0 { // A power cut can leave zeros.
			b.text = append(append(b.text, text...), '\n')
		}
	}
	b.text = tail(b.text)
	_ = b.save()
	if file, err := os.OpenFile(crashPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_ = errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
	}
	b.work.Go(func() {
		var retry <-chan time.Time
		for written, isOpen := b.written, true; isOpen; {
			select {
			case <-written:
			case <-retry:
			case _, isOpen = <-b.closing:
			}
			if written = b.written; b.save() != nil {
				written, retry = nil, time.After(savePause)
			}
		}
	})
	return b
}

// tail copies the last whole lines that fit.
func tail(text []byte) []byte {
	if len(text) > logKept {
		_, text, _ = bytes.Cut(text[len(text)-logKept:], []byte("\n"))
	}
	return slices.Clone(text)
}

func (b *Logbook) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.text = append(b.text, line...); len(b.text) > 2*logKept {
		b.text, b.saved, b.cuts = tail(b.text), 0, b.cuts+1
	}
	chans.Signal(b.written)
	return len(line), nil
}

func (b *Logbook) save() error {
	b.mu.Lock()
	text, from, cuts := b.text, b.saved, b.cuts
	b.mu.Unlock()
	mode := os.O_APPEND
	if from == 0 {
		mode = os.O_CREATE | os.O_TRUNC
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|mode, 0o600)
	if err == nil {
		_, err = file.Write(text[from:])
		err = errors.Join(err, file.Close())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.saved = len(text); err != nil || cuts != b.cuts {
		b.saved = 0
	}
	return err
}

// Text returns the end of the log.
func (b *Logbook) Text() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return tail(b.text)
}

// Close returns when all that was written has gone to the file.
func (b *Logbook) Close() {
	close(b.closing)
	b.work.Wait()
}
