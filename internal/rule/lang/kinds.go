package lang

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/windsnap/windsnap/internal/sample"
)

// Kinds reads a list of sensors as a "snapshot" step does, such as "gearbox temps, power", and returns their kinds, rising.
func (v *Vocabulary) Kinds(text string) (kinds []sample.KindID, err error) {
	if utf8.RuneCountInString(text) > MaxLength {
		return nil, fmt.Errorf("the list of sensors is longer than %s characters", thousands(MaxLength))
	}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *Problem:
			err = errors.New(p.Message)
		default:
			panic(p)
		}
	}()
	c := &checker{text: text, names: v.newIndex(), cat: v.cat}
	tokens := slices.DeleteFunc(c.scan(), func(t token) bool { return t.kind == newline })
	if len(tokens) == 0 {
		c.stop(span{}, noFix, "Name the sensors, such as '%s'.", c.exampleName())
	}
	s := &step{checker: c, tokens: tokens}
	kinds = s.savedKinds(s.sensorList())
	if !s.done() {
		s.stop(s.rest(), noFix, "'%s' is not a sensor's name. Put commas between the names.", s.typed(s.rest()))
	}
	return kinds, nil
}
