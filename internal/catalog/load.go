package catalog

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/windsnap/windsnap/internal/base/csvfile"
)

// The size of the fleet that Load makes where it is given no layout.
const DefaultFarms, DefaultTurbines = 14, 90

const largestFile = 64 << 20

// Load reads a catalogue from files. sensors is a sensor sheet or a whole catalogue
// as JSON, and "" is the reference turbine. layout is a layout sheet, or "".
func Load(sensors, layout string) (*Catalog, error) {
	text := referenceSensors
	if sensors != "" {
		var err error
		if text, err = readText(sensors); err != nil {
			return nil, err
		}
	}
	var previous *Catalog
	var sensorSheet io.Reader = strings.NewReader(text)
	if strings.HasPrefix(strings.TrimSpace(text), "{") {
		previous, sensorSheet = &Catalog{}, nil
		if err := json.Unmarshal([]byte(text), previous); err != nil {
			return nil, fmt.Errorf("%s: %w", sensors, err)
		}
		if err := previous.Validate(); err != nil {
			return nil, err
		}
	}
	switch {
	case layout != "":
		sheet, err := readText(layout)
		if err != nil {
			return nil, err
		}
		return Import(previous, sensorSheet, strings.NewReader(sheet))
	case previous != nil:
		return previous, nil
	}
	return InRows(sensorSheet, DefaultFarms, DefaultTurbines)
}

func readText(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	text, err := csvfile.ReadText(f, largestFile)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}
