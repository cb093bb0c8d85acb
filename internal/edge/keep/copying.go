package keep

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// goneAfter is how long an edge may be down before what it held is copied to the edges that stand in.
	goneAfter = sample.Minute
	// Copying takes copyBytes at a go, and then rests, which keeps it under 4 MB a second.
	copyBytes = 1 << 20
	copyRest  = 250 * time.Millisecond
	// copyingTakes is the longest that filling a new disk can take. An edge that restarts within it begins again.
	copyingTakes = 2 * sample.Hour
)

type exportRequest struct {
	Turbine int
	Kinds   sample.Kinds
	Before  log.Stamp
}

type exportReply struct {
	Entries []byte
	Next    log.Stamp
}

// copyJob is one lane's entries on one other edge, newest first.
type copyJob struct {
	from string
	exportRequest
}

// runCopying gives entries a second disk again, after one has been lost.
func (k *Keeper) runCopying(ctx context.Context) {
	var jobs []copyJob
	var gone []string
	var retired sample.Time // The last retirement that it has made jobs for.
	for chans.Sleep(ctx, copyRest) {
		table := k.table.Load()
		if table == nil || table.Member.Role != state.Live {
			continue
		}
		before := gone
		gone = goneEdges(table)
		another := slices.ContainsFunc(gone, func(edge string) bool { return !slices.Contains(before, edge) })
		checked := k.checked.Load() // Until then, lacking is not set.
		lacking, last := k.lacking.Swap(false), slices.Max(append(slices.Clip(table.Retired), retired))
		if lacking || last > retired {
			jobs, retired = k.copyJobs(table, func(route.Lane) bool { return true }), last
		} else if another {
			jobs = append(jobs, k.copyJobs(table, func(lane route.Lane) bool { return !slices.Contains(lane.Usual, k.Self) })...)
		}
		jobs = k.copySome(ctx, table.View, jobs)
		if len(jobs) == 0 && k.log.Synced() >= k.adopted {
			k.copied.Store(int64(retired))
			k.refilled.Store(checked)
		}
	}
}

func goneEdges(table *route.Table) []string {
	return slices.DeleteFunc(table.View.With(state.Down), func(edge string) bool {
		return sample.Now()-table.View.Edges[edge].Since < goneAfter
	})
}

// copyJobs lists what the other edges may have of some of the lanes that this edge holds.
func (k *Keeper) copyJobs(table *route.Table, wanted func(route.Lane) bool) (jobs []copyJob) {
	for _, turbine := range slices.Sorted(maps.Keys(table.Lanes)) {
		for _, lane := range table.Lanes[turbine] {
			if lane.Primary != k.Self && lane.Standby != k.Self || !wanted(lane) {
				continue
			}
			for _, edge := range table.Edges() {
				if edge != k.Self {
					jobs = append(jobs, copyJob{edge, exportRequest{turbine, lane.Kinds, log.Stamp(sample.Forever)}})
				}
			}
		}
	}
	return jobs
}

// copySome gives the jobs a turn each, until it has fetched enough for now. It returns those that are left.
func (k *Keeper) copySome(ctx context.Context, view state.View, jobs []copyJob) []copyJob {
	for turns, fetched := len(jobs), 0; turns > 0 && fetched < copyBytes; turns-- {
		job := jobs[0]
		jobs = jobs[1:]
		if _, isMember := view.Edges[job.from]; !isMember {
			continue
		}
		if view.Edges[job.from].Role == state.Down {
			jobs = append(jobs, job)
			continue
		}
		reply, err := k.export.Call(ctx, job.from, job.exportRequest)
		if err == nil {
			fetched += len(reply.Entries)
			err = k.adopt(job.Kinds, appendParsed(nil, reply.Entries))
		}
		if err == nil {
			job.Before = reply.Next
		}
		if job.Before != 0 {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// adopt logs those of one turbine's entries that this edge lacks. Their first holders have audited them.
func (k *Keeper) adopt(kinds sample.Kinds, entries []log.Entry) error {
	known := map[sample.Kinds]*logged{}
	for _, e := range entries {
		kind := firstOf(e.Kinds.And(kinds))
		if known[kind] == nil {
			known[kind] = &logged{ids: map[log.ID]bool{}}
		}
		known[kind].lookUp(k.log, log.Query{Turbine: e.Turbine, Kinds: kind, Span: e.Span})
		if known[kind].ids[e.ID] {
			continue
		}
		known[kind].ids[e.ID] = true
		stamp, err := k.log.Append(e)
		if err != nil {
			return err
		}
		k.adopted = stamp
	}
	return nil
}

// logged is which entries a log has of one kind in some spans.
type logged struct {
	spans sample.Spans
	ids   map[log.ID]bool
}

// lookUp reads further back than it is asked to, since older entries follow, and each read may cost a block from the disk.
func (l *logged) lookUp(in *log.Log, q log.Query) {
	const further = 20 * sample.Second
	if !q.Span.Empty() && l.spans.Covers(q.Span) {
		return
	}
	q.Span.From -= further
	l.spans = l.spans.Add(q.Span)
	for _, e := range in.Read(q).Entries {
		l.ids[e.ID] = true
	}
}

func firstOf(kinds sample.Kinds) sample.Kinds {
	for kind := range kinds.All() {
		return sample.KindsOf(kind)
	}
	return ""
}

func (k *Keeper) answerExport(_ context.Context, request exportRequest) (exportReply, error) {
	entries, next := k.log.Export(request.Turbine, request.Kinds, request.Before, copyBytes/4)
	reply := exportReply{Next: next}
	for i := range entries {
		reply.Entries = entries[i].Append(reply.Entries)
	}
	return reply, nil
}
