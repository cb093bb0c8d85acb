package scenario

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// FaultsFile, in a prepared folder, lists the faults that must be injected from outside.
const FaultsFile = "faults.json"

// Prepare writes the cluster for a story that begins some time afterwards, on the hosts that a fleet
// file names. The story sets the fleet's shape, and the file all else.
func Prepare(rec *record.Run, dir string, fleet launch.Fleet, startIn time.Duration) error {
	if len(fleet.Place) == 0 {
		return errors.New("the fleet file places no node on a host")
	}
	layout, err := launch.Prepare(dir, fleetOf(rec.Story, fleet))
	if err != nil {
		return err
	}
	origin := time.Now().Add(startIn) // On a busy disk, writing the nodes' folders takes long.
	rec.Schedule(origin.Add(-time.Duration(story.Lead)), origin)
	outside := []record.Fault{}
	for _, f := range rec.Story.Faults {
		if !throughAPI(f.Type) {
			outside = append(outside, scheduled(rec, f, targets(layout, f)))
		}
	}
	text, err := json.MarshalIndent(outside, "", " ")
	return errors.Join(err, layout.SetScript(rec.Start, rec.Script), rec.Save(dir),
		os.WriteFile(filepath.Join(dir, FaultsFile), text, 0o600))
}

// Attach returns the run that Prepare wrote, or that was played, in a folder. It starts no node.
func Attach(dir string) (*Run, error) {
	rec, err := record.Load(dir)
	if err != nil {
		return nil, err
	}
	layout, err := launch.Open(dir)
	if err != nil {
		return nil, err
	}
	rec.OnHosts = len(layout.Fleet.Place) > 0
	return newRun(rec, layout)
}
