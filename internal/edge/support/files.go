package support

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// profileFor is how long the processors are watched.
const profileFor = 5 * time.Second

// Files returns the log and the profiles. Those have functions' names and counts, and no content of memory.
func (b *Logbook) Files(ctx context.Context) []records.BundleFile {
	var cpu, stacks, heap bytes.Buffer
	files := []records.BundleFile{{Name: "log.txt"}}
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		files = append(files, records.BundleFile{Name: "cpu.pprof", Missing: err.Error()})
	} else {
		chans.Sleep(ctx, profileFor)
		pprof.StopCPUProfile()
		files = append(files, records.BundleFile{Name: "cpu.pprof", Data: cpu.Bytes()})
	}
	_, _ = pprof.Lookup("goroutine").WriteTo(&stacks, 1), pprof.Lookup("heap").WriteTo(&heap, 0) // Only a writer makes them fail.
	files[0].Data = b.Text()
	return append(files, records.BundleFile{Name: "goroutines.txt", Data: stacks.Bytes()}, records.BundleFile{Name: "heap.pprof", Data: heap.Bytes()})
}

// address finds the scheme and the host of a URL. Any other part can be a secret.
var address = regexp.MustCompile(`([a-zA-Z][a-zA-Z0-9+.]*://)(?:[^\s"/]*@)?([^\s"'/?#\\]*)[^\s"\\]*`)

// shortestSecret leaves alone what any text would have by chance.
const shortestSecret = 4

// Scrub takes some secrets out of a text, and all of each URL but its host. Nothing is known to put them there, but another program's error could.
func Scrub(text []byte, secrets []string) []byte {
	longestFirst := func(a, b string) int { return len(b) - len(a) } // One that has been cut into would not be found.
	for _, secret := range slices.SortedFunc(slices.Values(secrets), longestFirst) {
		if len(secret) >= shortestSecret {
			text = bytes.ReplaceAll(text, []byte(secret), []byte("(hidden)"))
		}
	}
	return address.ReplaceAll(text, []byte("$1$2"))
}

var jsonString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// ScrubJSON is Scrub for a document's strings alone. A secret such as "true" is then not taken out of its syntax.
func ScrubJSON(text []byte, secrets []string) []byte {
	return jsonString.ReplaceAllFunc(text, func(quoted []byte) []byte { return Scrub(quoted, secrets) })
}

// Pack encodes files in at most records.MostBundleBytes. It leaves out the largest until they fit, and says so.
func Pack(files []records.BundleFile) []byte {
	for {
		size, largest := 0, &files[0]
		for i := range files {
			if size += len(files[i].Data); len(files[i].Data) > len(largest.Data) {
				largest = &files[i]
			}
		}
		if size <= records.MostBundleText {
			if packed := records.Pack(files); len(packed) <= records.MostBundleBytes {
				return packed
			}
		}
		largest.Data, largest.Missing = nil, fmt.Sprintf("its %d bytes are more than a bundle has room for", len(largest.Data))
	}
}
