package codecbench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"text/tabwriter"
)

// Figures is the last line of output. Its maps go by file name, without the folder.
type Figures struct {
	Bits     map[string]float64 `json:"bits_per_sample"`
	Mean     float64            `json:"geometric_mean"`
	ZstdBits map[string]float64 `json:"zstd_bits_per_sample"`
	ZstdMean float64            `json:"zstd_geometric_mean"`
	Samples  map[string]int     `json:"samples"`
}

// Run measures files, and writes a table or else Figures.
func Run(ctx context.Context, paths []string, out io.Writer, asJSON bool) error {
	f := Figures{map[string]float64{}, 1, map[string]float64{}, 1, map[string]int{}}
	rows := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(rows, "FILE\tCHANNELS\tWINDOWS\tSAMPLES\tBITS/SAMPLE\tZSTD\tENCODE M/S\tDECODE M/S")
	for _, path := range paths {
		name := filepath.Base(path)
		if _, twice := f.Bits[name]; twice {
			return fmt.Errorf("two files are called %s, and the figures go by name: rename one", name)
		}
		r, err := measureFile(ctx, path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		n, share := float64(r.Samples), 1/float64(len(paths))
		f.Bits[name], f.ZstdBits[name], f.Samples[name] = 8*float64(r.Bytes)/n, 8*float64(r.ZstdBytes)/n, r.Samples
		f.Mean, f.ZstdMean = f.Mean*math.Pow(f.Bits[name], share), f.ZstdMean*math.Pow(f.ZstdBits[name], share)
		fmt.Fprintf(rows, "%s\t%d\t%d\t%d\t%.2f\t%.2f\t%.1f\t%.1f\n", name, r.Channels, r.Windows, r.Samples, f.Bits[name], f.ZstdBits[name],
			n/1e6/r.Encoding.Seconds(), n/1e6/r.Decoding.Seconds())
	}
	if asJSON {
		return json.NewEncoder(out).Encode(f)
	}
	fmt.Fprintf(rows, "geometric mean\t\t\t\t%.2f\t%.2f\t\t\n", f.Mean, f.ZstdMean)
	return rows.Flush()
}

func measureFile(ctx context.Context, path string) (Result, error) {
	in, err := os.Open(path)
	if err != nil {
		return Result{}, err
	}
	defer in.Close()
	return Measure(ctx, in)
}
