package doctor

import (
	"errors"
	"os"
	"slices"
	"time"
)

const (
	// An edge syncs its log on a beat of 100 ms. A slower disk delays every acknowledgement,
	// and one that takes 2 s is treated as failing.
	slowSync, failingSync = 100 * time.Millisecond, 2 * time.Second
	// syncBytes is about what an edge writes on each beat.
	syncBytes = 200_000
	syncTries = 9
)

const fasterDisk = "Put the data folder on a local SSD, and stop other programs that write to it."

func (d *doctor) sync() {
	took, err := timeSync(d.machine.Data)
	if err != nil {
		d.found(Failure, "disk sync", "Check that the data folder's disk has room, and is not mounted read-only.", "%s", err)
		return
	}
	d.judgeSync(took)
}

func (d *doctor) judgeSync(took time.Duration) {
	const text = "writing and syncing takes %.1f ms"
	switch ms := took.Seconds() * 1000; {
	case took > failingSync:
		d.found(Failure, "disk sync", fasterDisk, text+", which is too slow to keep up", ms)
	case took > slowSync:
		d.found(Warning, "disk sync", fasterDisk, text+", which delays every acknowledgement", ms)
	default:
		d.good("disk sync", text, ms)
	}
}

// timeSync returns the median time to append to a file in a folder and sync it.
func timeSync(dir string) (median time.Duration, err error) {
	file, err := os.CreateTemp(dir, "doctor-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	var times []time.Duration
	data := make([]byte, syncBytes)
	for first := time.Now(); len(times) < syncTries && time.Since(first) < callLimit; {
		began := time.Now()
		if _, err := file.Write(data); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}
