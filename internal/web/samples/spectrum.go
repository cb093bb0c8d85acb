package samples

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/spectrum"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const maxSpectra = 16

// Spectra gives the frequencies in some streams over a span.
func (s *Server) Spectra(c *serve.Call) (any, error) {
	revision, pick, err := readSelection(c.Params(), maxSpectra, 0)
	if err != nil {
		return nil, err
	}
	var out []api.Spectrum
	err = s.eachStream(c, revision, pick, func(v view, read stream) {
		one := api.Spectrum{Stream: streamOf(read.id)}
		if read.scale != trend.Line {
			trend.Unwind(read.points)
		}
		switch found, err := spectrum.Of(slices.DeleteFunc(read.points, func(p sample.Point) bool { return !v.span.Has(p.Time) })); {
		case read.isHeld:
			one.Problem = "it reports only its changes"
		case err != nil:
			one.Problem = err.Error()
		default:
			one.From, one.To, one.Step = (found.First - v.origin).Seconds(), (found.Last - v.origin).Seconds(), found.Step
			for _, amplitude := range found.Amplitudes {
				one.Amplitudes = append(one.Amplitudes, float32(amplitude))
			}
		}
		out = append(out, one)
	})
	return out, err
}
