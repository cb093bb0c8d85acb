package web

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

var le = binary.LittleEndian

// download writes the samples of one picture.
type download struct {
	*call
	binary  bool
	filter  streamFilter
	pic     *assemble.Picture
	samples int64
	buffer  []byte
}

func (s *Server) alertSamples(c *call) error {
	p := c.params()
	revision := p.number("revision", math.MaxInt32)
	return s.download(c, p, c.PathValue("alert"), func(m *api.Manifest) (pic *assemble.Picture, err error) {
		m.Picture, pic, err = s.openPicture(c, revision)
		return pic, err
	})
}

func (s *Server) snapshotSamples(c *call) error {
	return s.download(c, c.params(), c.PathValue("snapshot"), func(m *api.Manifest) (pic *assemble.Picture, err error) {
		m.Snapshot, pic, err = s.openSnapshot(c)
		return pic, err
	})
}

func (s *Server) download(c *call, p *params, name string, open func(*api.Manifest) (*assemble.Picture, error)) (err error) {
	d := download{call: c, binary: p.choice("format", "jsonl", "binary") == "binary", filter: p.streamFilter()}
	if err := p.done(); err != nil {
		return err
	}
	if err := s.downloading.enter(c.Context()); err != nil {
		return err
	}
	defer s.downloading.leave()
	manifest := api.Manifest{Format: 1}
	if d.pic, err = open(&manifest); err != nil {
		return err
	} else if d.pic == nil {
		return ErrAtHQ
	}
	all := d.pic.Streams()
	streams, err := d.filter.pick(d.pic.Catalog, all)
	if err != nil {
		return err
	}
	manifest.Filtered = len(streams) < len(all)

	kind, extension := "application/jsonl", "jsonl"
	if d.binary {
		kind, extension = "application/octet-stream", "wsnp"
	}
	c.attach(kind, name+"."+extension)
	if d.binary {
		if _, err := d.Write([]byte(api.Magic)); err != nil {
			return err
		}
	}
	if err := d.record(api.FrameManifest, "manifest", manifest); err != nil {
		return err
	}
	if err := d.writeStreams(streams, s.decoders); err != nil {
		return err
	}
	return d.record(api.FrameEnd, "end", api.End{Samples: d.samples})
}

// record writes a frame of JSON, or a line with one field.
func (d *download) record(frame byte, field string, v any) (err error) {
	if d.binary {
		_, err = d.Write(framed(frame, mustJSON(v)))
	} else {
		_, err = fmt.Fprintf(d, "{%q:%s}\n", field, mustJSON(v))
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
	data []byte // Ready to send, unless lines is set.
	// lines lists the sensors to send as JSON lines, of the runs in data. Lines are 60
	// times larger than runs, so they are made one sensor at a time.
	lines   []assemble.StreamID
	samples int
	err     error
}

// decoderCount is how many cores all downloads together may use. The others are
// for alerts and acknowledgements.
func decoderCount() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// writeStreams decodes a few groups ahead, and writes them in order.
func (d *download) writeStreams(streams []assemble.StreamID, decoders chan struct{}) error {
	ctx, cancel := context.WithCancel(d.Context())
	var work sync.WaitGroup
	defer work.Wait()
	defer cancel()
	var ahead []chan chunk
	for len(streams) > 0 || len(ahead) > 0 {
		for len(streams) > 0 && len(ahead) <= min(8, cap(decoders)) {
			n := 1
			for streams[0].Step == 0 && n < len(streams) && streams[n].Step == 0 && streams[n].Place() == streams[0].Place() {
				n++
			}
			group, done := streams[:n], make(chan chunk, 1)
			streams, ahead = streams[n:], append(ahead, done)
			work.Go(func() {
				select {
				case decoders <- struct{}{}:
					done <- d.encode(group)
					<-decoders
				case <-ctx.Done():
					done <- chunk{err: ctx.Err()}
				}
			})
		}
		next := <-ahead[0]
		if ahead = ahead[1:]; next.err != nil {
			return next.err
		}
		if err := d.writeChunk(next, decoders); err != nil {
			return err
		}
		d.samples += int64(next.samples)
	}
	return nil
}

func (d *download) writeChunk(c chunk, decoders chan struct{}) (err error) {
	if c.lines == nil {
		_, err = d.Write(c.data)
	}
	for i := 0; i < len(c.lines) && err == nil; i++ {
		decoders <- struct{}{}
		d.buffer = appendLines(d.buffer[:0], c.lines[i], c.data)
		<-decoders
		_, err = d.Write(d.buffer)
	}
	return err
}

func appendLines(dst []byte, id assemble.StreamID, runs []byte) []byte {
	for r := range sample.Runs(runs) {
		if one, ok := r.Column(id.Key.Sensor - 1); ok {
			for s := range api.Samples(id.Farm, id.Key.Turbine, &one) {
				dst = append(s.AppendJSON(dst), '\n')
			}
		}
	}
	return dst
}

func (d *download) encode(group []assemble.StreamID) (out chunk) {
	if group[0].Step > 0 {
		return d.derived(group[0])
	}
	place := group[0].Place()
	runs, err := groupRuns(d.pic, group)
	if err != nil || len(runs) == 0 {
		return chunk{err: err}
	}
	for r := range sample.Runs(runs) {
		out.samples += r.Count * r.Sensors
	}
	if d.binary {
		out.data = framed(api.FrameRaw, le.AppendUint32(le.AppendUint32(nil, uint32(place.Farm)), uint32(place.Turbine)), runs)
	} else {
		out.data, out.lines = runs, group
	}
	return out
}

func (d *download) derived(id assemble.StreamID) (out chunk) {
	points, err := d.pic.Reader().Points(nil, id)
	if err != nil || len(points) == 0 {
		return chunk{err: err}
	}
	consumed, err := d.pic.Consumed(id)
	if err != nil {
		return chunk{err: err}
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
	return out
}

// groupRuns returns some sensors of one group as encoded runs: the samples that
// picture.Reader gives, with their values' bytes untouched.
func groupRuns(pic *assemble.Picture, group []assemble.StreamID) ([]byte, error) {
	place := group[0].Place()
	runs, err := pic.Runs(place)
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
