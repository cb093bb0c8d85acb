package scenario

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/launch"
)

// profileSeconds is short, so that a node that is killed loses little, and one moment of a story can be looked at alone.
const profileSeconds = 5

// keepProfiles saves a node's profiles from the story's start until ctx ends. Each file is named for its second of the story.
func (r *Run) keepProfiles(ctx context.Context, n *launch.Node) error {
	if err := os.MkdirAll(r.Profiles, 0o750); err != nil {
		return err
	}
	for next := r.Record.Origin; sleepUntil(ctx, next) == nil; {
		next = time.Now().Add(time.Second)
		for _, kind := range []struct{ name, path string }{{"cpu", fmt.Sprint("profile?seconds=", profileSeconds)}, {"heap", "heap"}} {
			name := fmt.Sprintf("%s.%s.%04d.pprof", n.Name, kind.name, int(time.Since(r.Record.Origin).Seconds()))
			profile, err := r.Layout.Fetch(ctx, n, "/debug/pprof/"+kind.path, 4*profileSeconds*time.Second)
			if err != nil {
				break // The story has stopped the node.
			}
			if err := os.WriteFile(filepath.Join(r.Profiles, name), profile, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}
