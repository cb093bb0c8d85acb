//go:build linux

package e2e

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/launch"
)

func TestSettingsFromHeadquartersOnRealProcesses(t *testing.T) {
	long(t)
	layout := must.Get(launch.Prepare(t.TempDir(), launch.Default()))
	for _, edge := range layout.Find(launch.Edge, 1)[:2] {
		file := layout.Path(edge, "settings.toml")
		must.Do(os.WriteFile(file, append([]byte("link_mbps = 3\n"), must.Get(os.ReadFile(file))...), 0o600))
	}
	cluster := must.Get(launch.Start(t.Context(), layout, program, ""))
	t.Cleanup(cluster.Stop)
	must.Do(cluster.LoadCatalog(t.Context()))
	must.Do(cluster.AwaitConfig(t.Context()))
	hq := must.Get(layout.API(layout.Find(launch.HQ, 0)...))
	set := func(text string) { must.Get(hq.SetFarmSettings(t.Context(), 1, api.SettingsRequest{Text: &text})) }
	await := func(what string, is func(api.FarmSettings) bool) {
		eventually(t, what, func() bool {
			kept, err := hq.FarmSettings(t.Context(), 1)
			return err == nil && kept.LinkUp && len(kept.Edges) == 3 && is(kept)
		})
	}
	await("a warning of the edge that differs", func(kept api.FarmSettings) bool {
		return strings.Contains(strings.Join(kept.Edges[2].Problems, ""), "link_mbps is not set here, and 3 on f1-edge-1")
	})
	set("link_mbps = 3")
	await("every edge to agree", func(kept api.FarmSettings) bool {
		return !slices.ContainsFunc(kept.Edges, func(e api.EdgeSettings) bool { return e.State != api.SettingsCurrent || e.Problems != nil })
	})

	taken := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	set(fmt.Sprintf("link_mbps = 3\nmqtt = %q", taken.Addr()))
	await("a port in use to be undone", func(kept api.FarmSettings) bool {
		isLive := !slices.ContainsFunc(kept.Edges, func(e api.EdgeSettings) bool { return e.State != api.SettingsCurrent })
		return kept.Version == 1 && strings.Contains(kept.History[0].Undone, "it could not start: mqtt") && isLive
	})

	data := must.Get(io.ReadAll(must.Get(hq.Bundle(t.Context(), 1, "f1-edge-3"))))
	files := must.Get(zip.NewReader(bytes.NewReader(data), int64(len(data))))
	for name, want := range map[string]string{"log.txt": "to try version 1", "settings.toml": "link_mbps = 3", "goroutines.txt": "followSettings", "heap.pprof": "\x1f\x8b", "metrics.txt": "windsnap_ready"} {
		if text, err := fs.ReadFile(files, "f1-edge-3/"+name); !bytes.Contains(text, []byte(want)) {
			t.Errorf("%s lacks %q: %v", name, want, err)
		}
	}
}
