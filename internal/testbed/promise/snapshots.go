package promise

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

const (
	// A storm's alerts each ask for the same samples. All are held against their snapshot's
	// download, and as many as fit in ownSamples are also downloaded one by one.
	ownSamples = 50_000_000
	// ownDownloads is the most of them, besides those with derived streams.
	ownDownloads = 40
)

// checkSnapshots fetches every alert's picture and every snapshot's samples, and checks them.
func (c *checker) checkSnapshots(ctx context.Context, machines []Headquarters) error {
	members := map[string][]*alert{}
	for _, a := range c.alerts {
		if !a.AtHQ.IsZero() && a.Snapshot != "" {
			members[a.Snapshot] = append(members[a.Snapshot], a)
		}
	}
	err := each(slices.Sorted(maps.Keys(members)), func(i int, id string) error {
		if err := c.checkSnapshot(ctx, machines[i%len(machines)], id, members[id]); err != nil {
			return fmt.Errorf("check snapshot %s: %w", id, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return each(c.rec.Pictures, func(i int, was api.Picture) error {
		if !saved(&was.Alert) {
			return nil
		}
		now, err := machines[i%len(machines)].Picture(ctx, was.Alert.ID, was.Alert.Revision)
		if err != nil && !notFound(err) {
			return fmt.Errorf("ask again for the picture of %s: %w", was.Alert.ID, err)
		}
		if !reflect.DeepEqual(was.Contents, now.Contents) || !reflect.DeepEqual(was.Derived, now.Derived) || was.Alert.Saved != now.Alert.Saved {
			c.broken(SavedMeansAcknowledged, "alert "+was.Alert.ID, "has a revision %d that changed after it was saved", was.Alert.Revision)
		}
		return nil
	})
}

func (c *checker) checkSnapshot(ctx context.Context, hq Headquarters, id string, members []*alert) error {
	// Pictures come first: a snapshot only grows, so its download then has all that they claim.
	if err := c.fetchPictures(ctx, hq, members); err != nil {
		return err
	}
	subject := "snapshot " + id
	all, err := c.fetch(ctx, hq, client.SampleRequest{Snapshot: id}, subject, nil)
	if notFound(err) || err == nil && (all.Snapshot == nil || all.Snapshot.ID != id) {
		c.broken(OneID, subject, "is not to be had under its id")
		return nil
	} else if err != nil {
		return err
	}
	c.raw.Add(all.samples)
	c.mu.Lock()
	for g, whole := range all.whole {
		c.saved[g] = c.saved[g].Union(whole)
	}
	c.mu.Unlock()

	listed := map[string]bool{}
	for _, a := range all.Snapshot.Members {
		if listed[a.ID] = true; a.State != api.Complete && all.Snapshot.State == api.Complete {
			c.broken(PartialIsTrue, subject, "is complete, and its alert %s is %s", a.ID, a.State)
		}
	}
	if all.Snapshot.State != api.Collecting {
		c.checkContents(subject, all.Snapshot.State, c.spread(all.Snapshot.Raw), all.Snapshot.Missing, all, func(group) bool { return true })
	}
	downloads := min(ownDownloads, int(ownSamples/(all.samples+1)))
	return each(members, func(i int, a *alert) error {
		defer c.progress.Judged.Add(1)
		defer c.dropContents(a)
		if !listed[a.ID] {
			c.broken(OneID, a, "is not a member of its snapshot %s", id)
		}
		if a.picture == nil || !saved(&a.picture.Alert) {
			return nil
		}
		// What has come since the record was saved is no fault of the record's.
		c.checkPicture(a, a, a.picture, all, func(g group) bool {
			return !slices.ContainsFunc(a.picture.Missing, func(m api.Missing) bool {
				return m.Open && groupOf(m.Stream) == g && all.tracks[m.Stream].hasIn(spanOf(m.Span))
			})
		})
		switch {
		case len(a.rule.plan.Steps) > 0, i%(len(members)/max(1, downloads)+1) == 0 && downloads > 0:
			return c.checkRevisions(ctx, hq, a, 0)
		case i%(len(members)/ownDownloads+1) == 0 && a.Turbine != 0:
			return c.checkRevisions(ctx, hq, a, a.Turbine)
		}
		return nil
	})
}

// fetchPictures asks for the alerts of one moment one after another, which headquarters answers fastest.
func (c *checker) fetchPictures(ctx context.Context, hq Headquarters, alerts []*alert) error {
	const inOneTurn = 64
	byTime := slices.SortedFunc(slices.Values(alerts), func(a, b *alert) int { return cmp.Compare(a.Time, b.Time) })
	return each(slices.Collect(slices.Chunk(byTime, inOneTurn)), func(_ int, turn []*alert) error {
		for _, a := range turn {
			p, err := hq.Picture(ctx, a.ID, 0)
			switch {
			case notFound(err):
				c.broken(AlertsAreRight, a, "was shown at headquarters, which no longer has it")
			case err != nil:
				return err
			default:
				c.checkLater(a, &a.Alert.Alert, &p.Alert)
				c.checkMarkers(a, a, &p)
				p.Kinds, p.Models, p.Provenance.Channels, a.picture = nil, nil, nil, &p
			}
			c.progress.Fetched.Add(1)
		}
		return nil
	})
}

// dropContents keeps only what the checks of feeds and episodes need of a picture. A fleet has tens of thousands.
func (c *checker) dropContents(a *alert) {
	if p := a.picture; p != nil {
		a.lacksOnlyTime = c.lacksOnlyTime(a)
		a.picture = &api.Picture{Alert: p.Alert, Revisions: p.Revisions, Provenance: api.Provenance{DataFrom: p.Provenance.DataFrom}}
	}
}

// checkRevisions downloads each saved revision of an alert, of one turbine unless that is zero.
func (c *checker) checkRevisions(ctx context.Context, hq Headquarters, a *alert, turbine int) error {
	var before *download
	for _, revision := range a.picture.Revisions {
		request, subject := client.SampleRequest{Alert: a.ID, Revision: revision.Revision}, a.String()
		if turbine != 0 {
			request.Farms, request.Turbines = []int{a.Farm}, []int{turbine}
		}
		if revision.Revision != a.picture.Alert.Revision {
			subject += " in revision " + strconv.Itoa(revision.Revision)
		}
		d, err := c.fetch(ctx, hq, request, subject, a)
		if notFound(err) || err == nil && (d.Picture == nil || d.Picture.Alert.Revision != revision.Revision || d.Picture.Alert.State != revision.State) {
			c.broken(SavedMeansAcknowledged, subject, "can't be downloaded as it was saved")
			continue
		} else if err != nil {
			return fmt.Errorf("download %s: %w", subject, err)
		}
		c.checkSame(a, &d.Picture.Alert, &a.picture.Alert)
		c.checkMarkers(subject, a, d.Picture)
		c.checkPicture(subject, a, d.Picture, d, func(g group) bool { return turbine == 0 || g.farm == a.Farm && g.turbine == turbine })
		c.checkDerived(subject, a, d)
		if before != nil {
			for g, whole := range before.whole {
				if lost := whole.Minus(d.whole[g]); len(lost) > 0 {
					c.broken(SavedMeansAcknowledged, subject, "lacks samples of %v %s that the revision before had", g.stream(0), between(lost[0]))
				}
			}
		}
		before = d
	}
	return nil
}
