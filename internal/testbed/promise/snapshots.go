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
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A storm's alerts each ask for the same samples. All are held against their snapshot's
	// download, and as many as fit in ownSamples are also downloaded one by one.
	ownSamples = 50_000_000
	// ownDownloads is the most of them, besides those with derived streams.
	ownDownloads = 40
)

// checkSnapshots fetches every alert's picture and every snapshot's samples, and checks them.
func (c *checker) checkSnapshots(ctx context.Context, machines []machine) error {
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

func (c *checker) checkSnapshot(ctx context.Context, hq machine, id string, members []*alert) error {
	subject := "snapshot " + id
	all, err := c.fetch(ctx, hq, client.SampleRequest{Snapshot: id}, subject, nil)
	if notFound(err) || err == nil && (all.Snapshot == nil || all.Snapshot.ID != id) {
		c.broken(OneID, subject, "is not to be had under its id")
		return c.eachPicture(ctx, hq, members, func(int, *alert) error { return nil })
	} else if err != nil {
		return err
	}
	c.raw.Add(all.samples)
	asked := c.spread(all.Snapshot.Raw)
	c.noteSaved(all, asked)

	listed := map[string]bool{}
	for _, a := range all.Snapshot.Members {
		if listed[a.ID] = true; a.State != api.Complete && all.Snapshot.State == api.Complete {
			c.broken(PartialIsTrue, subject, "is complete, and its alert %s is %s", a.ID, a.State)
		}
	}
	if all.Snapshot.State != api.Collecting {
		c.checkContents(subject, all.Snapshot.State, asked, all.Snapshot.Missing, all, func(group) bool { return true })
	}
	for _, a := range members {
		if !listed[a.ID] {
			c.broken(OneID, a, "is not a member of its snapshot %s", id)
		}
	}
	if err := c.checkPictures(ctx, hq, members, all); err != nil {
		return err
	}
	return c.checkRevised(ctx, hq.Headquarters, id, members)
}

// checkRevised judges the revisions that have come since the alerts were listed, by a second download.
func (c *checker) checkRevised(ctx context.Context, hq Headquarters, id string, members []*alert) error {
	since := machine{hq, map[string]*api.Alert{}}
	var revised []*alert
	for _, a := range members {
		if a.revised != nil {
			since.listed[a.ID], revised = a.revised, append(revised, new(*a)) // The feeds' checks go on with the one that was listed.
		}
	}
	if len(revised) == 0 {
		return nil
	}
	all, err := c.fetch(ctx, hq, client.SampleRequest{Snapshot: id}, "snapshot "+id, nil)
	if err != nil {
		return err
	}
	c.progress.Judged.Add(-int64(len(revised)))
	return c.checkPictures(ctx, since, revised, all)
}

// checkPictures holds the records that a machine had listed against their snapshot's download.
func (c *checker) checkPictures(ctx context.Context, hq machine, members []*alert, all *download) error {
	downloads := min(ownDownloads, int(ownSamples/(all.samples+1)))
	return c.eachPicture(ctx, hq, members, func(i int, a *alert) error {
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

// noteSaved adds a snapshot's download to the raw data that the link has had to carry.
func (c *checker) noteSaved(all *download, asked map[group]sample.Spans) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for g, whole := range all.whole {
		if c.cat.Kinds[g.kind].OnChange { // A steady switch lacks no sample at any time.
			whole = whole.Minus(whole.Minus(asked[g]))
		}
		c.saved[g] = c.saved[g].Union(whole)
	}
}

// eachPicture fetches the alerts' pictures, and holds each only while it is judged. It asks for those of one
// moment one after another, which headquarters answers fastest.
func (c *checker) eachPicture(ctx context.Context, hq machine, alerts []*alert, judge func(i int, a *alert) error) error {
	const inOneTurn = 64
	order := make([]int, len(alerts))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Compare(alerts[i].Time, alerts[j].Time) })
	return each(slices.Collect(slices.Chunk(order, min(inOneTurn, len(order)/workers()+1))), func(_ int, turn []int) error {
		fetched := map[*rule]*api.Picture{}
		for _, i := range turn {
			a := alerts[i]
			// An alert with no record claims no samples, and headquarters surveys all of a storm to answer for it.
			if listed, fellow := hq.listed[a.ID], fetched[a.rule]; !c.rec.Awaits(a.Alert) && listed != nil && !saved(listed) && fellow != nil {
				a.picture = unsaved(listed, fellow)
			} else if err := c.fetchPicture(ctx, hq, a); err != nil {
				return err
			}
			if err := judge(i, a); err != nil {
				return err
			}
			c.dropContents(a)
			c.progress.Judged.Add(1)
			fetched[a.rule] = a.picture
		}
		return nil
	})
}

// fetchPicture gives an alert the record that the machine had listed. A snapshot only grows, so its download,
// which came after the list, has all that this record claims.
func (c *checker) fetchPicture(ctx context.Context, hq machine, a *alert) error {
	p, err := hq.Picture(ctx, a.ID, 0)
	if notFound(err) {
		c.broken(AlertsAreRight, a, "was shown at headquarters, which no longer has it")
		return nil
	} else if err != nil {
		return err
	}
	c.checkLater(a, &a.Alert.Alert, &p.Alert)
	c.checkMarkers(a, a, &p)
	a.picture = &p
	listed := hq.listed[a.ID]
	if listed == nil || p.Alert.Revision <= listed.Revision {
		return nil
	}
	if a.revised = new(p.Alert); !saved(listed) {
		a.picture = unsaved(listed, &p)
		return nil
	}
	c.checkLater(a, listed, &p.Alert)
	if p, err = hq.Picture(ctx, a.ID, listed.Revision); notFound(err) {
		c.broken(SavedMeansAcknowledged, a, "was listed with a revision %d, which headquarters does not have", listed.Revision)
		a.picture = nil
		return nil
	}
	p.Revisions = slices.DeleteFunc(p.Revisions, func(r api.Revision) bool { return r.Revision > listed.Revision })
	return err
}

// unsaved returns the picture of an alert that has no record yet, given one of the same rule.
func unsaved(listed *api.Alert, fellow *api.Picture) *api.Picture {
	return &api.Picture{Alert: *listed, Provenance: api.Provenance{DataFrom: fellow.Provenance.DataFrom}}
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
