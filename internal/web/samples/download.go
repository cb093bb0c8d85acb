package samples

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

var le = binary.LittleEndian

// download writes the samples of one picture.
type download struct {
	*serve.Call
	binary  bool
	filter  streamFilter
	pic     *assemble.Picture
	samples int64
}

func (s *Server) AlertSamples(c *serve.Call) error {
	p := c.Params()
	revision := p.Number("revision", math.MaxInt32)
	return s.download(c, p, c.PathValue("alert"), func(m *api.Manifest) (pic *assemble.Picture, err error) {
		m.Picture, pic, err = s.openPicture(c, revision)
		return pic, err
	})
}

func (s *Server) SnapshotSamples(c *serve.Call) error {
	return s.download(c, c.Params(), c.PathValue("snapshot"), func(m *api.Manifest) (pic *assemble.Picture, err error) {
		m.Snapshot, pic, err = s.openSnapshot(c)
		return pic, err
	})
}

func (s *Server) download(c *serve.Call, p *serve.Params, name string, open func(*api.Manifest) (*assemble.Picture, error)) (err error) {
	options := ExportOptionsOf(p, "jsonl", "binary", export.CSV, export.Excel)
	d := download{Call: c, binary: options.Format == "binary", filter: streamFilterOf(p)}
	flat := flatOf(p, options)
	if err := p.Done(); err != nil {
		return err
	}
	leave, err := s.Downloading.Enter(c)
	if err != nil {
		return err
	}
	defer leave()
	if flat.Job != nil {
		return s.table(c, flat, d.filter, open)
	}
	manifest := api.Manifest{Format: 1}
	err = s.Compute(c, func() (err error) {
		d.pic, err = open(&manifest)
		return err
	})
	if err != nil {
		return err
	}
	if d.pic == nil {
		return model.ErrAtHQ
	}
	all := d.pic.Streams()
	streams, err := d.filter.pick(d.pic.Catalog, all)
	if err != nil {
		return err
	}
	manifest.Filtered = len(streams) < len(all)
	cores, release, err := s.reserve(c, d.pic, streams, 0)
	if err != nil {
		return err
	}
	defer release()

	kind, extension := "application/jsonl", "jsonl"
	if d.binary {
		kind, extension = "application/octet-stream", "wsnp"
	}
	c.Attach(kind, name+"."+extension)
	if d.binary {
		if _, err := d.Write([]byte(api.Magic)); err != nil {
			return err
		}
	}
	if err := d.record(api.FrameManifest, "manifest", manifest); err != nil {
		return err
	}
	wording := s.Share(c)
	if d.binary {
		wording.Ahead = 1 // Its passages are whole groups.
	}
	if err := d.writeStreams(streams, cores, wording); err != nil {
		return err
	}
	return d.record(api.FrameEnd, "end", api.End{Samples: d.samples})
}

// record writes a frame of JSON, or a line with one field.
func (d *download) record(frame byte, field string, v any) (err error) {
	if d.binary {
		_, err = d.Write(framed(frame, serve.MustJSON(v)))
	} else {
		_, err = fmt.Fprintf(d, "{%q:%s}\n", field, serve.MustJSON(v))
	}
	return err
}

func framed(frame byte, parts ...[]byte) []byte {
	out := slices.Concat(append([][]byte{{frame, 0, 0, 0, 0}}, parts...)...)
	le.PutUint32(out[1:], uint32(len(out)-5))
	return out
}

// chunk is one derived stream or one group.
type chunk struct {
	data    []byte // Ready to send, unless lines is set.
	lines   iter.Seq[passage]
	samples int
}

// writeStreams decodes a few groups ahead, makes a few passages of text ahead, and writes them in order.
func (d *download) writeStreams(streams []assemble.StreamID, decoding, wording fair.Share) error {
	chunks := fair.InOrder(d.Context(), decoding, byGroup(d.pic, streams), d.encode)
	for text, err := range fair.InOrder(d.Context(), wording, d.passages(chunks), textOf) {
		if err != nil {
			return err
		}
		if _, err := d.Write(*text); err != nil {
			return err
		}
		if !d.binary {
			texts.Put(text)
		}
	}
	return nil
}

// byGroup yields each derived stream by itself, and the raw ones a group at a time, or as much of one as fits in memory.
func byGroup(pic *assemble.Picture, streams []assemble.StreamID) iter.Seq[[]assemble.StreamID] {
	return func(yield func([]assemble.StreamID) bool) {
		for len(streams) > 0 {
			n, most := 1, 1
			if streams[0].Step == 0 {
				most = min(len(streams), pic.AtOnce(streams[0].Place()))
			}
			for n < most && streams[n].Step == 0 && streams[n].Place() == streams[0].Place() {
				n++
			}
			if !yield(streams[:n]) {
				return
			}
			streams = streams[n:]
		}
	}
}

// passages counts the chunks' samples, and divides those that are to be text.
func (d *download) passages(chunks iter.Seq2[chunk, error]) iter.Seq[passage] {
	return func(yield func(passage) bool) {
		for c, err := range chunks {
			d.samples += int64(c.samples)
			if c.lines == nil {
				c.lines = slices.Values([]passage{{data: c.data, err: err}})
			}
			for p := range c.lines {
				if !yield(p) {
					return
				}
			}
		}
	}
}

func (d *download) encode(group []assemble.StreamID) (out chunk, err error) {
	if group[0].Step > 0 {
		return d.derived(group[0])
	}
	place := group[0].Place()
	runs, err := groupRuns(d.pic, group)
	if err != nil || len(runs) == 0 {
		return out, err
	}
	for r := range sample.Runs(runs) {
		out.samples += r.Count * r.Sensors
	}
	if d.binary {
		out.data = framed(api.FrameRaw, le.AppendUint32(le.AppendUint32(nil, uint32(place.Farm)), uint32(place.Turbine)), runs)
	} else {
		out.lines = linesOf(group, runs)
	}
	return out, nil
}

func (d *download) derived(id assemble.StreamID) (out chunk, err error) {
	points, err := d.pic.Reader().Points(nil, id)
	if err != nil || len(points) == 0 {
		return out, err
	}
	consumed, err := d.pic.Consumed(id)
	if err != nil {
		return out, err
	}
	var ranges []api.Range
	for i, p := range points {
		ranges = ranges[:0]
		for _, r := range consumed[i] {
			ranges = append(ranges, api.Range{Stream: streamOf(r.Input), Incarnation: r.Incarnation, First: r.First, Last: r.Last})
		}
		s := api.Sample{
			Stream: streamOf(id), Incarnation: p.Incarnation, Seq: p.Seq, Time: api.Time(p.Time), Source: int64(p.Time),
			Value: api.Float(p.Value), Bits: api.Bits{Value: math.Float64bits(p.Value), Wide: true}, Quality: uint8(p.Quality), Consumed: ranges,
		}
		out.data = append(s.AppendJSON(out.data), '\n')
	}
	if out.samples = len(points); d.binary {
		out.data = framed(api.FrameDerived, out.data)
	}
	return out, nil
}

// groupRuns returns some sensors of one group as encoded runs: the samples that
// picture.Reader gives, with their values' bytes untouched.
func groupRuns(pic *assemble.Picture, group []assemble.StreamID) ([]byte, error) {
	place := group[0].Place()
	runs, err := pic.Runs(place, group...)
	if err != nil {
		return nil, err
	}
	restated := false
	for r := range sample.Runs(runs) {
		restated = restated || slices.ContainsFunc(r.Quality, func(q byte) bool { return q&api.Restated != 0 })
	}
	if !restated && len(group) == pic.Catalog.Kinds[place.Kind].Count {
		return runs, nil
	}
	var out []byte
	reader := pic.Reader()
	for _, id := range group {
		var points []sample.Point
		if restated {
			if points, err = reader.Points(nil, id); err != nil {
				return nil, err
			}
		}
		for r := range sample.Runs(runs) {
			one, ok := r.Column(id.Key.Sensor - 1)
			if ok && !restated {
				out = one.Append(out)
			}
			for row := 0; row < one.Count && len(points) > 0; row++ {
				if kept := one.Rows(row, row+1); kept.Seq == points[0].Seq && kept.Incarnation == points[0].Incarnation {
					kept.Times, kept.Start, kept.Offset = nil, points[0].Time, points[0].Offset
					out, points = kept.Append(out), points[1:]
				}
			}
		}
	}
	return out, nil
}
