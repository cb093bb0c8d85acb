package edge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// undoneShown is how long an edge tells of a change that its whole farm has gone back from, unless there is another.
const undoneShown = 24 * sample.Hour

// reportSettings adds what this edge runs by to its account of itself.
func (e *Edge) reportSettings(out *inspection) {
	s, health := e.farmSettings, &out.Health.Settings
	has := s.file.State()
	problem := func(format string, args ...any) {
		out.Health.Problems = append(out.Health.Problems, fmt.Sprintf(format, args...)+records.SettingsAdvice)
	}
	runs := &has.Kept
	health.Kept = runs.At
	if has.Trying != nil {
		health.Trying, runs = has.Trying.At, has.Trying
	}
	if has.Undone != nil {
		health.Undone, health.Why = has.Undone.At, has.Why
	}
	e.Read(func(farm *state.State) {
		switch wanted := farm.Settings; {
		case has.Undone != nil && (wanted.At == health.Undone || wanted.At < health.Undone && farm.Now-health.Undone < undoneShown):
			problem("It has undone version %d of the farm's settings: %s.", has.Undone.Version, has.Why)
		case wanted.At == 0, wanted.At == runs.At:
		case farm.View.Edges[e.name].Role == state.Live && !farm.CanSpare(e.name) && farm.Turn.Edge == "":
			problem("It lacks version %d of the farm's settings, since the farm can't spare it for a restart. Start or replace the edges that are down.", wanted.Version)
		}
	})
	if edited := s.editedSince(runs); len(edited) > 0 {
		problem("Its own file has changed %s since version %d of the farm's settings, and counts until the next version. Make that change at headquarters too.", strings.Join(edited, " and "), runs.Version)
	}
	if _, misfit, _ := s.over(runs); misfit != nil {
		problem("It takes %s from its own file, which version %d of the farm's settings doesn't fit: %v. Change one of the two.", strings.Join(misfit.Keys, " and "), runs.Version, misfit.Why)
	}
	out.Alike = alike(&s.effective)
	if farm, err := settings.ParseFarm(runs.Text); err == nil {
		for _, key := range farm.OwnKeys(e.name) { // It is meant to differ.
			delete(out.Alike, key)
		}
	}
}

// unset is the word for a setting that an edge lacks.
const unset = "not set"

// alike words the settings that every edge of a farm needs alike, since any may lead or be sent to. After a tab comes what only tells values apart.
func alike(set *settings.Edge) map[string]string {
	plain := *set
	plain.Links, plain.HQ, plain.Standby = slices.Clone(set.Links), slices.Sorted(slices.Values(set.HQ)), slices.Sorted(slices.Values(set.Standby))
	var links []string
	for i := range plain.Links {
		plain.Links[i].From, links = "", append(links, plain.Links[i].Name)
	}
	words := map[string]string{
		"mqtt": "set", "influx": "set", "link_mbps": fmt.Sprint(set.LinkMbps), "link_copies": set.LinkCopies,
		"hq": strings.Join(plain.HQ, ", "), "hq_standby": strings.Join(plain.Standby, ", "),
		"links":     strings.Join(links, ", ") + "\t" + plain.Digest("links"),
		"receivers": fmt.Sprintf("a list of %d\t%s", len(set.Receivers), plain.Digest("receivers")),
	}
	for key := range words {
		if plain.Digest(key) == "" {
			words[key] = unset
		}
	}
	return words
}

// noteDifferences gives a problem to each edge that has a setting otherwise than most. It compares only those that run the same version.
func noteDifferences(answers map[string]inspection) {
	names := slices.Sorted(maps.Keys(answers))
	for _, name := range names {
		own := answers[name]
		var found []string
		for _, key := range slices.Sorted(maps.Keys(own.Alike)) {
			having := map[string][]string{}
			for _, other := range names {
				if value, has := answers[other].Alike[key]; has && isAtSameVersion(own, answers[other]) {
					having[value] = append(having[value], other)
				}
			}
			usual := own.Alike[key]
			for value := range having { // In a tie, a setting is more likely to be missing than added.
				if cmp.Or(len(having[value])-len(having[usual]), rankOf(value)-rankOf(usual), cmp.Compare(having[usual][0], having[value][0])) > 0 {
					usual = value
				}
			}
			here, _, _ := strings.Cut(own.Alike[key], "\t")
			switch there, _, _ := strings.Cut(usual, "\t"); {
			case usual == own.Alike[key]:
			case here == there:
				found = append(found, fmt.Sprintf("%s is not as on %s", key, having[usual][0]))
			default:
				found = append(found, fmt.Sprintf("%s is %s here, and %s on %s", key, here, there, having[usual][0]))
			}
		}
		if len(found) > 0 {
			own.Health.Problems = append(own.Health.Problems, "Its settings differ from its farm's: "+strings.Join(found, "; ")+"."+records.SettingsAdvice)
			answers[name] = own
		}
	}
}

func isAtSameVersion(a, b inspection) bool {
	x, y := a.Health.Settings, b.Health.Settings
	return x.Kept == y.Kept && x.Trying == y.Trying
}

func rankOf(value string) int {
	if value == unset {
		return 0
	}
	return 1
}
