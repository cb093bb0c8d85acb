package model

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// CaseKeeper is the part of Headquarters that stores cases.
type CaseKeeper interface {
	// Cases returns them all, in no order.
	Cases() ([]*Case, error)
	// Case returns one, or ErrNotFound.
	Case(id string) (*Case, error)
	// ChangeCase stores what change makes of a case. Nil stands for none, both ways, and change may alter
	// what it is given. If someone else changes the case meanwhile, change is called again.
	// A file that the case no longer lists is deleted.
	ChangeCase(ctx context.Context, id string, change func(*Case) (*Case, error)) error
	// StoreFile returns the number under which a case can list some bytes. They go after a day, unless one does.
	StoreFile(ctx context.Context, data []byte) (uint64, error)
	// ReadFile returns one of a case's files.
	ReadFile(id string, file CaseFile) ([]byte, error)
}

// Case is an api.Case as it is stored. The alerts that it has taken in are not: they are searched for when
// it is read, so an alert's way to headquarters has no part in that, and one that comes late is in it too.
type Case struct {
	ID                            string
	Farm, Version                 int
	Title, Cause, WorkOrder, Note string
	Hold, Follow, Closed          bool
	Added                         []CaseAlert       // By rising time.
	LeftOut                       []records.AlertID // Those that it had taken in, and that people have removed.
	Files                         []CaseFile
	OpenedBy, ChangedBy           string
	Opened, Changed               sample.Time
}

// CaseAlert is an alert, or a snapshot by hand, that somebody has added.
type CaseAlert struct {
	ID            records.AlertID
	Turbine, Rule int // Rule is zero for a snapshot by hand.
	Feeder        int `cbor:",omitempty"` // Of an alert about one. Releases before 0.7.0 stored none, and such a case takes in every feeder's.
	Time          sample.Time
	// Until is the time up to which it takes in the later alerts of its turbine and rule.
	Until sample.Time `cbor:",omitempty"`
}

// CaseFile is an attached file, and where its bytes are.
type CaseFile struct {
	Name, SHA256, By string
	Size             int64
	At               sample.Time
	Number           uint64
}

// IsAdded reports whether somebody has added an alert.
func (c *Case) IsAdded(id records.AlertID) bool {
	return slices.ContainsFunc(c.Added, func(a CaseAlert) bool { return a.ID == id })
}

// Has reports whether an alert has been added or taken in.
func (c *Case) Has(a *Alert) bool {
	if a.Farm != c.Farm {
		return false
	}
	var follows bool
	for _, own := range c.Added { // An id is a hash, so it is worked out last.
		if own.Time == a.Time && own.ID == a.ID() {
			return true
		}
		follows = follows || own.Rule == a.Rule && own.Turbine == a.Key.Turbine && cmp.Or(own.Feeder, a.Key.Feeder) == a.Key.Feeder && own.Time < a.Time && a.Time <= own.Until
	}
	return follows && a.ByHand == nil && !slices.Contains(c.LeftOut, a.ID())
}

// All is a limit that no case reaches.
const All = 1 << 24

// TakenIn returns the latest of the alerts within a span that a case has without anybody's adding them, newest first.
func (c *Case) TakenIn(ctx context.Context, from Backend, within sample.Span, limit int) ([]Alert, error) {
	searches := map[[2]int]*Query{}
	for _, own := range c.Added {
		if own.Rule == 0 || own.Until <= own.Time {
			continue
		}
		key := [2]int{own.Turbine, own.Rule}
		if searches[key] == nil {
			searches[key] = &Query{Farm: c.Farm, Turbine: own.Turbine, Rule: own.Rule, Since: max(own.Time, within.From+1), Limit: limit + len(c.Added) + len(c.LeftOut)}
		}
		searches[key].Until = max(searches[key].Until, min(own.Until, within.To))
	}
	var all []Alert
	for key, q := range searches {
		found, err := from.Alerts(ctx, *q)
		if err != nil {
			return nil, err
		}
		for i := range found {
			if a := &found[i]; a.Key.Turbine == key[0] && !c.IsAdded(a.ID()) && c.Has(a) {
				all = append(all, *a)
			}
		}
	}
	slices.SortFunc(all, func(a, b Alert) int { return byTime(b, a) })
	return all[:min(len(all), limit)], nil
}

func byTime(a, b Alert) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.ID(), b.ID())) }

// Alerts returns, oldest first, those within a span that were added and the latest limit of those taken in.
// It names the added ones that are gone.
func (c *Case) Alerts(ctx context.Context, from Backend, within sample.Span, limit int) (alerts []Alert, gone []records.AlertID, err error) {
	if alerts, err = c.TakenIn(ctx, from, within, limit); err != nil {
		return nil, nil, err
	}
	for _, own := range c.Added {
		if !within.Has(own.Time) {
			continue
		}
		switch a, err := from.Alert(ctx, own.ID); {
		case errors.Is(err, ErrNotFound):
			gone = append(gone, own.ID)
		case err != nil:
			return nil, nil, err
		default:
			alerts = append(alerts, a)
		}
	}
	slices.SortFunc(alerts, byTime)
	return alerts, gone, nil
}

// SnapshotsOf returns, oldest first, the linked snapshots of some alerts of a farm, and those that people have taken as more of any of them all.
func SnapshotsOf(ctx context.Context, from Backend, farm int, alerts []Alert) (found []Alert, err error) {
	seen := map[string]bool{} // Both ids of each.
	see := func(a *Alert) { seen[a.ID().String()], seen[a.Snapshot] = true, true }
	for i := range alerts {
		see(&alerts[i])
	}
	for i := range alerts {
		for _, link := range cmp.Or(alerts[i].Course, &records.Course{}).Links {
			if link.To == 0 || seen[link.To.String()] {
				continue
			}
			if linked, err := from.Alert(ctx, link.To); err == nil {
				see(&linked)
				found = append(found, linked)
			} else if !errors.Is(err, ErrNotFound) {
				return nil, err
			}
		}
	}
	byHand, err := from.Alerts(ctx, Query{Farm: farm, ByHand: true, Linked: new(false), Limit: All})
	for before := -1; err == nil && before < len(found); {
		before = len(found)
		for i := range byHand {
			if a := &byHand[i]; a.ByHand.MoreOf != "" && seen[a.ByHand.MoreOf] && !seen[a.ID().String()] {
				see(a)
				found = append(found, *a)
			}
		}
	}
	slices.SortFunc(found, byTime)
	return found, err
}

// Shown gives a file as the API does.
func (f CaseFile) Shown() api.CaseFile {
	return api.CaseFile{Name: f.Name, Size: f.Size, SHA256: f.SHA256, By: f.By, At: api.Time(f.At)}
}
