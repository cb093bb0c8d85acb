package edge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/trial"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Headquarters puts one version of the farm's settings in the ledger, and each edge moves to that by itself, in its turn. So
// a new edge needs nothing of headquarters. An edge that fails with a version goes back, and says so in its health. That stops
// its fellows, and headquarters then puts an earlier version in the ledger.

const (
	forSettings = "settings"
	// settingsTrial is how long headquarters has to answer an edge with new settings.
	settingsTrial = 90 * time.Second
	// scoutPatience is enough to try every address of headquarters.
	scoutPatience = 20 * time.Second
)

// takenSettings is a version as one edge has taken it.
type takenSettings struct {
	records.FarmSettings
	// File has a digest of each of its keys in the edge's own file at that time. A key that is edited there later counts
	// again, so that somebody at the farm can always mend an edge.
	File map[string]string `json:",omitempty"`
	// These say what its trial must show.
	MustReachHQ bool           `json:",omitempty"`
	MustHear    []source.Heard `json:",omitempty"`
	closesPort  bool
}

// farmSettings is what one life of an edge runs by.
type farmSettings struct {
	file           *trial.File[takenSettings]
	own, effective settings.Edge
	isOnTrial      bool
}

func loadFarmSettings(opts Options) *farmSettings {
	file, err := trial.Open[takenSettings](opts.FS, opts.FS.PathJoin(opts.Settings.Data, datadir.Settings))
	if err != nil { // The ledger has them too.
		opts.Log.Warn("the farm's settings can't be read, so this edge starts by its own file", "error", err)
	}
	s := &farmSettings{file: file, own: opts.Settings}
	taken, isOnTrial := file.Start()
	if s.effective, _, err = s.over(&taken); err != nil && isOnTrial {
		file.Fail(err.Error())
		return loadFarmSettings(opts)
	} else if err != nil {
		opts.Log.Warn("the farm's settings can't be read, so this edge starts by its own file", "error", err)
		s.effective = s.own
		_ = file.Keep(takenSettings{}) // If that fails, so does the next start's try.
	}
	s.isOnTrial = isOnTrial
	return s
}

// SettingsInForce returns what an edge with some file runs by, as far as its data folder can be read.
func SettingsInForce(fs vfs.FS, own settings.Edge) settings.Edge {
	file, _ := trial.Open[takenSettings](fs, fs.PathJoin(own.Data, datadir.Settings))
	has := file.State()
	if set, _, err := (&farmSettings{own: own}).over(cmp.Or(has.Trying, &has.Kept)); err == nil {
		return set
	}
	return own
}

func (s *farmSettings) over(taken *takenSettings) (settings.Edge, *settings.Misfit, error) {
	if taken.Text == "" {
		return s.own, nil, nil
	}
	farm, err := settings.ParseFarm(taken.Text)
	if err != nil {
		return s.own, nil, err
	}
	set, misfit := farm.Fit(s.own, s.editedSince(taken))
	return set, misfit, nil
}

func (s *farmSettings) editedSince(taken *takenSettings) []string {
	return slices.DeleteFunc(slices.Clone(settings.FarmKeys), func(key string) bool {
		digest, isSet := taken.File[key]
		return !isSet || digest == s.own.Digest(key)
	})
}

// take returns a version as this edge would keep it, and what it would then run by.
func (s *farmSettings) take(version records.FarmSettings) (takenSettings, settings.Edge, error) {
	taken := takenSettings{FarmSettings: version, File: map[string]string{}}
	farm, err := settings.ParseFarm(version.Text)
	if err != nil {
		return taken, s.own, err
	}
	for _, key := range farm.Keys(s.own.Name) {
		taken.File[key] = s.own.Digest(key)
	}
	next, misfit, err := s.over(&taken)
	if misfit != nil && !version.Proven { // The admin can still mend it. One that the farm runs by is better had in part.
		err = misfit.Why
	}
	return taken, next, err
}

// followSettings ends any trial, and then keeps the edge at the ledger's version.
func (e *Edge) followSettings(ctx context.Context) {
	if e.farmSettings.isOnTrial && !e.trySettings(ctx) {
		return
	}
	for chans.Sleep(ctx, turnEvery) {
		if !e.isWell() {
			continue
		}
		next, isDue := e.nextSettings(ctx)
		if isDue && next.closesPort { // That can take half an hour, so it leaves the turn to others, and looks again afterwards.
			if isDue = e.noteWhatIsHeard(ctx, &next); isDue {
				_, isDue = e.nextSettings(ctx)
			}
		}
		if isDue && e.takeRestartTurn(ctx, forSettings) && e.prepareTrial(ctx, next) {
			e.restart(ctx, fmt.Sprintf("to try version %d of the farm's settings", next.Version))
			return
		}
		e.endRestartTurn(ctx, forSettings)
	}
}

func (e *Edge) wantedSettings() (wanted records.FarmSettings) {
	e.Read(func(s *state.State) { wanted = s.Settings })
	return wanted
}

// nextSettings returns a version that needs a restart, if one is due. It takes or refuses any other at once.
func (e *Edge) nextSettings(ctx context.Context) (_ takenSettings, isDue bool) {
	s, wanted := e.farmSettings, e.wantedSettings()
	has := s.file.State()
	if wanted.At == 0 || has.Kept.At == wanted.At || has.Undone != nil && has.Undone.At == wanted.At {
		return takenSettings{}, false
	}
	taken, next, err := s.take(wanted)
	switch {
	case err != nil:
		s.file.Refuse(taken, "they don't fit its own file: "+err.Error())
		return taken, false
	case !next.Differs(&s.effective, settings.FarmKeys...):
		keep := s.file.Keep
		if has.Undone != nil && wanted.At < has.Undone.At {
			keep = s.file.GoBack
		}
		_ = keep(taken) // If that fails, it is tried again.
		return taken, false
	}
	var mayAsk bool
	if e.Read(func(s *state.State) { mayAsk = s.MayAskTurn(e.name, sample.Now()) }); !mayAsk {
		return taken, false
	}
	farm := e.survey(ctx)
	hasFailed := func(edge records.EdgeHealth) bool { return edge.Settings.Undone == wanted.At }
	if !wanted.Proven && slices.ContainsFunc(farm.Health.Edges, hasFailed) {
		return taken, false
	}
	if taken.closesPort = closesPort(&s.effective, &next); taken.closesPort && !e.addHeard(ctx, heardGroups{}, time.Now(), 0) {
		return taken, false
	}
	taken.MustReachHQ = next.Differs(&s.effective, settings.LinkKeys...)
	return taken, farm.LinkUp || !taken.MustReachHQ // With the link down, a trial would show nothing.
}

// prepareTrial reports whether the next start will try some settings.
func (e *Edge) prepareTrial(ctx context.Context, next takenSettings) bool {
	if next.MustReachHQ { // An edge that has no route of its own is no worse off afterwards.
		try, cancel := context.WithTimeout(ctx, scoutPatience)
		defer cancel()
		if next.MustReachHQ = e.awaitHQ(try) == nil; !next.MustReachHQ && (!e.survey(ctx).LinkUp || !e.takeRestartTurn(ctx, forSettings)) {
			return false
		}
	}
	return ctx.Err() == nil && e.wantedSettings().At == next.At && e.farmSettings.file.Try(next) == nil
}

// trySettings reports whether those that the edge has started with stay.
func (e *Edge) trySettings(ctx context.Context) bool {
	file := e.farmSettings.file
	trying := file.State().Trying
	err := e.judgeSettings(ctx, trying)
	if ctx.Err() != nil {
		return false
	} else if err != nil {
		file.Fail(err.Error())
		e.restart(ctx, fmt.Sprintf("to undo version %d of the farm's settings: %v", trying.Version, err))
		return false
	}
	for file.Pass() != nil {
		if !chans.Sleep(ctx, turnEvery) {
			return false
		}
	}
	e.opts.Log.Info("the farm's settings have passed their trial", "version", trying.Version)
	return true
}

// judgeSettings gives the farm itself all the time that it takes, since no setting can keep an edge from its fellows.
func (e *Edge) judgeSettings(ctx context.Context, trying *takenSettings) error {
	if trying.MustReachHQ {
		try, cancel := context.WithTimeout(ctx, settingsTrial)
		defer cancel()
		if err := e.awaitHQ(try); err != nil {
			return fmt.Errorf("headquarters did not answer it for %.0f s (%w)", settingsTrial.Seconds(), err)
		}
	}
	if !e.awaitWell(ctx) {
		return nil
	}
	return e.hearAgain(ctx, trying.MustHear)
}
