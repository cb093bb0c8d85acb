package scada

import (
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/csvfile"
)

const listedOdd, mostOdd = 100, 10_000

// OddLines counts the lines that have a fault of their own, such as a time off the grid or a word for a number.
// A few are left out. More show that the file is not being read as it was meant, and refuse it.
type OddLines struct {
	Count int
	First []string // Their faults.
	lines int
}

func isOdd(err error) bool {
	fault, ok := errors.AsType[*csvfile.Error](err)
	return ok && fault.Odd
}

// endLine takes a line's fault, if it has one, and returns what refuses the file.
func (o *OddLines) endLine(fault error) error {
	if o.lines++; fault == nil || !isOdd(fault) {
		return fault
	}
	if o.Count++; o.Count <= listedOdd {
		o.First = append(o.First, fault.Error())
	}
	if o.Count > mostOdd {
		return o.refusal()
	}
	return nil
}

// check allows one line in a hundred or, in a short file, one in ten.
func (o *OddLines) check() error {
	if o.Count > max(o.lines/100, min(o.lines/10, 10)) {
		return o.refusal()
	}
	return nil
}

func (o *OddLines) refusal() error {
	if o.Count == 1 {
		return errors.New(o.First[0])
	}
	return fmt.Errorf("%s (%s in %s are too many to leave out)", o.First[0], api.Count(o.Count, "odd one"), api.Count(o.lines, "line"))
}
