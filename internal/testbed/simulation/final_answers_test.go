package simulation

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

var printsAnswers = flag.Bool("answers", false, "end each run by printing its final answers, for the seeds command to record")

// printAnswers prints a line for each alert that stands at headquarters, with a digest of its last record.
// It leaves out what only the order of events decides: ids, revisions, sequence numbers and withdrawn alerts.
func (r *run) printAnswers() {
	if !*printsAnswers {
		return
	}
	alerts, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{})
	r.check(err)
	alerts = slices.DeleteFunc(alerts, func(a api.Alert) bool { return !stands(a) })
	slices.SortFunc(alerts, func(a, b api.Alert) int {
		return cmp.Or(cmp.Compare(a.Rule, b.Rule), cmp.Compare(keyName(a), keyName(b)), cmp.Compare(a.Time, b.Time))
	})
	for _, a := range alerts {
		fmt.Printf("answer: rule %d %s at %.3f | %s | %s\n", a.Rule, keyName(a), r.sinceOrigin(a.Time), alertInBrief(a), r.recordInBrief(a))
	}
}

func (r *run) sinceOrigin(t api.Time) float64 { return (sample.Time(t) - r.origin).Seconds() }

func keyName(a api.Alert) string { return api.Stream{Farm: a.Farm, Key: a.Key}.String() }

func alertInBrief(a api.Alert) string {
	words := fmt.Sprintf("%s %.6g %s %s", a.Severity, float64(a.Value), cmp.Or(a.Standing, api.Confirmed), a.Timing)
	if a.Active {
		words += " active"
	}
	if len(a.Without) > 0 {
		words += " without"
	}
	return strings.Join(strings.Fields(words), " ")
}

func (r *run) recordInBrief(a api.Alert) string {
	rec, err := r.download(a.ID, 0)
	if err != nil {
		return "no record"
	}
	var raw, derived sampleDigest
	for _, stream := range rec.streams() {
		if stream.Step == 0 {
			raw.add(stream, rec.samples[stream])
		} else {
			derived.add(stream, rec.samples[stream])
		}
	}
	return fmt.Sprintf("raw %v | derived %v | %s", raw, derived, strings.Join(append([]string{rec.Alert.State}, r.gapsInBrief(rec)...), " "))
}

// sampleDigest counts some samples, and sums up their streams, times, values and qualities.
type sampleDigest struct {
	count int
	sum   uint32
}

func (d sampleDigest) String() string { return fmt.Sprintf("%d:%08x", d.count, d.sum) }

func (d *sampleDigest) add(stream api.Stream, samples []api.Sample) {
	data := []byte(stream.String())
	for _, s := range samples {
		data = binary.AppendVarint(data, int64(s.Time))
		data = binary.AppendUvarint(data, uint64(math.Float32bits(float32(s.Value)))) // A sum's last bits follow the order of its terms.
		data = append(data, s.Quality)
	}
	d.count, d.sum = d.count+len(samples), crc32.Update(d.sum, crc32.IEEETable, data)
}

// gapsInBrief gives, for each reason, the time in which any stream lacks samples for it.
func (r *run) gapsInBrief(rec *record) (gaps []string) {
	byReason := map[string]sample.Spans{}
	for _, m := range rec.Missing {
		byReason[m.Reason] = byReason[m.Reason].Add(spanOf(m.Span))
	}
	for reason, spans := range byReason {
		if len(spans) == 0 { // Some reasons list only an instant.
			gaps = append(gaps, reason)
			continue
		}
		first, last := api.Time(spans[0].From), api.Time(spans[len(spans)-1].To)
		gaps = append(gaps, fmt.Sprintf("%s=%.3fs/%.3f..%.3f", reason, spans.Len().Seconds(), r.sinceOrigin(first), r.sinceOrigin(last)))
	}
	slices.Sort(gaps)
	return gaps
}
