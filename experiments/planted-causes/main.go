// Command planted-causes measures how well package departure finds a fault's cause among recorded signals.
//
//	go run ./experiments/planted-causes -seed 1 a.csv.gz b.csv.gz
//
// Each file is a gzipped wide CSV, with seconds in its first column. A trial takes a minute of one, and plants a fault in a
// drawn channel 3 to 15 s before the middle, and its effects in up to five others, 0.5 to 6 s later.
package main

import (
	"compress/gzip"
	"encoding/csv"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/departure"
)

const window = 59 * sample.Second

func main() {
	seed, trials := flag.Uint64("seed", 1, "of the draws"), flag.Int("trials", 300, "for each file")
	flag.Parse()
	fmt.Println("| Recording | Channels | Cause in the first three | Cause not listed | Quiet minutes with nothing listed | Streams listed in one |\n|---|--:|--:|--:|--:|--:|")
	for _, name := range flag.Args() {
		channels, err := read(name)
		if err != nil {
			log.Fatal(err)
		}
		rng := rand.New(rand.NewPCG(*seed, 0))
		var found, missed, quiet, listed float64
		for range *trials {
			streams := minuteOf(channels, rng)
			unplanted := len(rank(streams))
			if listed += float64(unplanted); unplanted == 0 {
				quiet++
			}
			cause := plant(streams, rng)
			switch place := slices.Index(rank(streams), cause); {
			case place < 0:
				missed++
			case place < 3:
				found++
			}
		}
		n := float64(*trials)
		fmt.Printf("| %s | %d | %.0f%% | %.0f%% | %.0f%% | %.1f |\n", filepath.Base(name), len(channels), 100*found/n, 100*missed/n, 100*quiet/n, listed/n)
	}
}

func read(name string) ([][]sample.Point, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(text).ReadAll()
	if err != nil {
		return nil, err
	}
	channels := make([][]sample.Point, len(rows[0])-1)
	for _, row := range rows[1:] {
		numbers := make([]float64, len(row))
		for i, cell := range row {
			if numbers[i], err = strconv.ParseFloat(cell, 64); err != nil {
				return nil, err
			}
		}
		for i, value := range numbers[1:] {
			channels[i] = append(channels[i], sample.Point{Time: seconds(numbers[0]), Value: value})
		}
	}
	return channels, nil
}

func seconds(s float64) sample.Time { return sample.Time(s * float64(sample.Second)) }

func minuteOf(channels [][]sample.Point, rng *rand.Rand) (streams []departure.Stream) {
	from := sample.Time(rng.Int64N(int64(channels[0][len(channels[0])-1].Time - window)))
	span := sample.Span{From: from, To: from + window}
	for _, points := range channels {
		inside := slices.DeleteFunc(slices.Clone(points), func(p sample.Point) bool { return !span.Has(p.Time) })
		streams = append(streams, departure.Stream{Points: inside, Window: span})
	}
	return streams
}

// plant returns the cause's channel.
func plant(streams []departure.Stream, rng *rand.Rand) int {
	at := streams[0].Window.From + seconds(15+12*rng.Float64())
	struck := rng.Perm(len(streams))[:2+rng.IntN(5)]
	disturb(streams[struck[0]].Points, at, rng)
	for _, effect := range struck[1:] {
		disturb(streams[effect].Points, at+seconds(0.5+5.5*rng.Float64()), rng)
	}
	return struck[0]
}

// disturb adds a step, a ramp, a lag or a growing swing, of 4 to 20 times the range that the minute would have had.
func disturb(points []sample.Point, at sample.Time, rng *rand.Rand) {
	low, high := math.Inf(1), math.Inf(-1)
	for _, p := range points {
		if p.IsGood() {
			low, high = min(low, p.Value), max(high, p.Value)
		}
	}
	size := high - low
	if size == 0 {
		size = max(1, math.Abs(high)) / 50
	}
	size *= 4 * math.Pow(5, rng.Float64()) * float64(1-2*rng.IntN(2))
	rise, hz := 1+9*rng.Float64(), 0.3+2*rng.Float64()
	shape := []func(float64) float64{
		func(float64) float64 { return 1 },
		func(t float64) float64 { return min(1, t/rise) },
		func(t float64) float64 { return 1 - math.Exp(-t/rise) },
		func(t float64) float64 { return min(1, t/rise) * math.Sin(2*math.Pi*hz*t) },
	}[rng.IntN(4)]
	for i, p := range points {
		if p.Time >= at {
			points[i].Value += size * shape((p.Time - at).Seconds())
		}
	}
}

// rank returns the channels that stand out, the first to leave first.
func rank(streams []departure.Stream) (channels []int) {
	var left []departure.Ranked[int]
	for i := range streams {
		if d, verdict := departure.Find(&streams[i]); verdict == departure.Left {
			left = append(left, departure.Ranked[int]{Departure: d, Clock: i})
		}
	}
	for _, place := range departure.Rank(left, 0) {
		channels = append(channels, left[place].Clock)
	}
	return channels
}
