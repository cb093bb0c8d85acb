package edge

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/course"
	"github.com/windsnap/windsnap/internal/edge/source"
)

// followFaults runs this edge's part in the farm's courses.
func (e *Edge) followFaults(ctx context.Context) {
	course.New(course.Options{
		Self: e.name, Read: e.Read, Commit: e.Commit, Fetch: e.sources.Fetch, Late: &e.late,
		Leader: func() string { return e.verdict().Leader },
	}).Run(source.ForRecords(ctx))
}
