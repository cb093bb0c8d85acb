package assemble

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A source that is steadily late is held up, or has a slow clock. If it is held up, an alert's record has the right samples.
// If its clock is slow, those from around the alert are the ones that arrived around it. So they are saved too.

const (
	// steadyFor is how long a source must have been late, to tell it from a backlog.
	steadyFor = 5 * sample.Second
	// longestLag is more than a farm lets a slow clock pass for a delay.
	longestLag = 15 * sample.Minute
	// arrivalGrain rounds the windows outwards, so that the alerts of one snapshot ask for the same.
	arrivalGrain = 10 * sample.Second
)

// ArrivalWindows returns a request for each farm that has streams whose lag is not that of the alert's own samples.
// It asks for what they sent while those arrived. Equal requests have one id. A sheet may be nil.
func ArrivalWindows(scope *Scope, sheets []*Sheet, now sample.Time) (requests []records.Alert) {
	lags, own := steadyLags(scope, sheets)
	if len(lags) == 0 || scope.Alert.ByHand != nil {
		return nil
	}
	kinds, windows := map[int][]Kinds{}, map[int]sample.Span{}
	for i := range scope.Parts { // To list each group once would take a storm's records seconds.
		farm := scope.Parts[i].Farm
		for _, g := range scope.Parts[i].Groups(scope.Catalog) {
			if shift := own - lags[Place{farm, g}]; max(shift, -shift) > records.OnTime {
				kinds[farm] = addKind(kinds[farm], Place{farm, g})
				from, to := (scope.Window.From+shift)/arrivalGrain, (scope.Window.To+shift)/arrivalGrain+1
				windows[farm] = windows[farm].Hull(sample.Span{From: from * arrivalGrain, To: to * arrivalGrain})
			}
		}
	}
	for _, farm := range slices.Sorted(maps.Keys(kinds)) {
		requests = append(requests, arrivalRequest(scope, kinds[farm], windows[farm], now))
	}
	return requests
}

// steadyLags returns how late each periodic group is that is steadily so, and the same for the samples that raised the alert.
func steadyLags(scope *Scope, sheets []*Sheet) (lags map[Place]sample.Time, own sample.Time) {
	lags = map[Place]sample.Time{}
	for part, sheet := range sheets {
		for i := 0; sheet != nil && i < len(sheet.Caveats); i++ {
			c, alert := &sheet.Caveats[i], scope.Alert
			isSteady := c.Timing == records.Unverified && c.Span.Clip(scope.Window).Len() >= steadyFor && c.Lag-c.LeastLag < c.Span.Len()/2
			if !isSteady || c.LeastLag > longestLag || scope.Catalog.Kinds[c.Place.Kind].OnChange {
				continue
			}
			lags[c.Place] = c.LeastLag
			isItsTurbine := alert.Key.Turbine == 0 || alert.Key.Turbine == c.Place.Turbine
			if part == 0 && isItsTurbine && alert.Timing.Timing == records.Unverified && (alert.Key.Sensor == 0 || alert.Key.Kind == c.Place.Kind) {
				own = c.LeastLag
			}
		}
	}
	return lags, own
}

func arrivalRequest(scope *Scope, groups []Kinds, window sample.Span, now sample.Time) records.Alert {
	farm, turbine := groups[0].Farm, groups[0].Turbine
	parts := []plan.Part{{Farm: farm, Span: window}}
	for _, k := range groups {
		slices.Sort(k.Kinds)
		parts = append(parts, plan.Part{Farm: farm, Turbines: []int{k.Turbine}, Kinds: k.Kinds, Span: window})
	}
	if len(groups) > 1 {
		turbine = 0
	}
	sum := sha256.Sum256(fmt.Append(nil, scope.Alert.Snapshot, groups, window))
	asked := &records.ByHand{
		Number: binary.BigEndian.Uint64(sum[:]), By: records.ByWindsnap, MoreOf: scope.Alert.Snapshot, Catalog: scope.Catalog.Version, Window: window,
		Note: "Some streams came steadily late. If their clock is slow, these are the samples from around the alert's true time.",
	}
	asked.Parts, _ = plan.ReachBack(scope.Catalog, parts, window, plan.Lead)
	return asked.Alert(farm, turbine, now, window.From+window.Len()/2)
}
