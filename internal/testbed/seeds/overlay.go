package main

import (
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

//go:embed added
var added embed.FS

// extended are the packages of Go that each get one file from the folder "added".
var extended = []string{"runtime", "internal/runtime/maps", "crypto/internal/sysrand", "sync"}

// edit replaces every match of a regular expression in the files of Go that a glob names.
type edit struct{ files, find, put string }

// first puts a statement at the start of a function.
func first(file, function, statement string) edit {
	return edit{file, `(?m)^func ` + function + `\(.*\{$`, "${0} " + statement + ";"}
}

// edits take from the runtime every choice that depends on chance, real time or addresses.
// They add no line, so stack traces still match the installed Go.
var edits = []edit{
	// One stream of random numbers, which each bubble starts afresh. New threads come at any time, and don't draw from it.
	first("runtime/rand.go", "rand", "return replayRandom()"),
	{"runtime/rand.go", `(cheaprand = )rand\(`, "${1}bootstrapRand("},
	first("runtime/synctest.go", "synctestRun", "replayBegin(); defer replayEnd()"),
	first("crypto/internal/sysrand/rand.go", "Read", "replayFill(b); return"),

	// It picks among a select's cases, timers that are due together, and goroutines that are ready.
	{"runtime/select.go", `\bcheaprandn\(`, "randn("},
	{"runtime/time.go", `\bcheaprand\(`, "rand32("},
	{"runtime/proc.go", `\bcheaprandn\(`, "randn("},
	{"runtime/proc.go", `(const randomizeScheduler =).*`, "${1} true"},

	// A select visits its channels by serial number and not by address, since each timer among them draws a number.
	{"runtime/chan.go", `(?m)^\tlock mutex$`, "${0}; serial uintptr"},
	first("runtime/select.go", `\(c \*hchan\) sortkey`, "return replaySerial(c)"),

	// Real time neither preempts a goroutine nor hands over a mutex.
	first("runtime/proc.go", "retake", "return 0"),
	first("runtime/sema.go", "internal_sync_nanotime", "return 1"),

	// The stream does, where goroutines meet.
	first("sync/mutex.go", `\(m \*Mutex\) Lock`, "replayInterrupt()"),
	first("sync/mutex.go", `\(m \*Mutex\) Unlock`, "defer replayInterrupt()"),
	first("sync/rwmutex.go", `\(rw \*RWMutex\) RLock`, "replayInterrupt()"),
	first("runtime/select.go", "selectgo", "replayInterrupt()"),

	// A map's order depends on neither the process nor addresses.
	{"runtime/alg.go", `\bbootstrapRand\(`, "rand("},
	first("runtime/alg.go", "alginit", "replayInit()"),
	{"internal/runtime/maps/*.go", `\b(\w+(?:\.typ)?)\.Hasher\(`, "ReplayHash(${1}, "},

	// Garbage is collected while a bubble is idle, and the program can't tell: nothing is finalized, and pools and weak pointers keep all they have.
	{"runtime/synctest.go", `(?m)^\t\tgopark\(synctestidle_c, .*$`, "${0}; replayCollect()"},
	first("runtime/mfinal.go", "SetFinalizer", "return"),
	first("runtime/mcleanup.go", `AddCleanup\[.*\]`, "return Cleanup{}"),
	first("runtime/mgc.go", "clearpools", "return"),
	first("runtime/mheap.go", "internal_weak_runtime_registerWeakPointer", "replay.kept = append(replay.kept, p)"),
	first("runtime/mgcscavenge.go", `\(s \*scavengerState\) wake`, "return"),

	// Goroutines start with a stack that most never outgrow.
	first("runtime/stack.go", "gcComputeStartingStackSize", "return"),
	{"runtime/stack.go", `(var startingStackSize uint32 =).*`, "${1} 16 << 10"},

	// The digest that ends a trace.
	first("runtime/proc.go", "execute", "replayNote(gp)"),
}

// writeOverlay puts changed copies of Go's files in dir, and returns the file for go's -overlay flag.
func writeOverlay(goroot, dir string) (string, error) {
	source := filepath.Join(goroot, "src")
	changed := map[string][]byte{}
	for _, e := range edits {
		if err := e.apply(source, changed); err != nil {
			return "", err
		}
	}
	for _, pkg := range extended {
		text, err := added.ReadFile("added/" + path.Base(pkg) + ".go.txt")
		if err != nil {
			return "", err
		}
		changed[filepath.Join(source, pkg, "replay.go")] = text
	}

	copies := map[string]string{}
	for file, text := range changed {
		copies[file] = filepath.Join(dir, fmt.Sprint(len(copies), "-", filepath.Base(file)))
		if err := os.WriteFile(copies[file], text, 0o600); err != nil {
			return "", err
		}
	}
	listing, err := json.Marshal(map[string]any{"Replace": copies})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, listing, 0o600)
}

// apply makes the edit in changed, which holds the files edited so far. It fails if nothing matches.
func (e edit) apply(source string, changed map[string][]byte) error {
	files, err := filepath.Glob(filepath.Join(source, e.files))
	if err != nil {
		return err
	}
	find, found := regexp.MustCompile(e.find), false
	for _, file := range files {
		if strings.HasSuffix(file, "_test.go") {
			continue
		}
		text := changed[file]
		if text == nil {
			text, err = os.ReadFile(file)
			if err != nil {
				return err
			}
		}
		if find.Match(text) {
			changed[file] = find.ReplaceAll(text, []byte(e.put))
			found = true
		}
	}
	if !found {
		return fmt.Errorf("this Go has no %q in %s: fit the edits in internal/testbed/seeds/overlay.go to it", e.find, e.files)
	}
	return nil
}
