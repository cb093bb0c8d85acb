package records_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var release = flag.String("release", "", "keep the shapes of today's messages under this `version`")

// shapes says how each value of a message is encoded, by its path of keys.
type shapes map[string]string

func (s shapes) add(path string, t reflect.Type) {
	switch t.Kind() {
	case reflect.Pointer:
		s.add(path, t.Elem())
	case reflect.Struct:
		s.addFields(path, t)
	case reflect.Map:
		s[path] = "map by " + t.Key().Kind().String()
		s.add(path+"[]", t.Elem())
	case reflect.Slice, reflect.Array:
		s[path] = "list"
		s.add(path+"[]", t.Elem())
	default:
		s[path] = t.Kind().String()
	}
}

func (s shapes) addFields(path string, t reflect.Type) {
	blank, _ := t.FieldByName("_")
	isTuple, count := strings.Contains(string(blank.Tag), "toarray"), 0
	for _, field := range reflect.VisibleFields(t) {
		key, _, _ := strings.Cut(cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json")), ",")
		if !field.IsExported() || key == "-" || field.Anonymous && field.Type.Kind() == reflect.Struct {
			continue
		}
		if count++; isTuple {
			key = fmt.Sprint(count)
		}
		s.add(path+"."+cmp.Or(key, field.Name), field.Type)
	}
	if s[path] = "record"; isTuple {
		s[path] = fmt.Sprint("tuple of ", count)
	}
}

// A release passes over a key that it doesn't know, and ends the connection at one that has another shape.
func TestMessagesKeepTheirShapes(t *testing.T) {
	today := shapes{}
	today.add("Up", reflect.TypeFor[records.Up]())
	today.add("Down", reflect.TypeFor[records.Down]())
	if *release != "" {
		must.Do(os.WriteFile("testdata/shapes/"+*release+".json", must.Get(json.MarshalIndent(today, "", "")), 0o644))
	}
	for _, file := range must.Get(os.ReadDir("testdata/shapes")) {
		var earlier shapes
		must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/shapes/"+file.Name())), &earlier))
		for path, was := range earlier {
			if now, isKept := today[path]; isKept && now != was {
				t.Errorf("%s is %q, and %s has %q", path, now, file.Name(), was)
			}
		}
	}
}
