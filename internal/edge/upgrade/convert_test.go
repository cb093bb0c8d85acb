package upgrade

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// leftBehind has the fields of package level3 that today's state lacks on purpose, or has in another form.
var leftBehind = map[string]bool{"Clock.Since": true, "State.Level": true, "Audited.Copied": true, "Standstill.Edges": true}

// fill gives a value other than zero to everything that a snapshot holds.
func fill(v reflect.Value, depth int) {
	if depth == 0 || !v.CanSet() {
		return
	}
	filled := func(t reflect.Type) reflect.Value {
		part := reflect.New(t).Elem()
		fill(part, depth-1)
		return part
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), depth)
		}
	case reflect.Pointer:
		v.Set(filled(v.Type().Elem()).Addr())
	case reflect.Slice:
		v.Set(reflect.Append(v, filled(v.Type().Elem())))
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(filled(v.Type().Key()), filled(v.Type().Elem()))
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

// wantKept compares a value that fill has made with today's form of it.
func wantKept(t *testing.T, path string, old, today reflect.Value) {
	switch {
	case !today.IsValid() || today.IsZero() != old.IsZero():
		t.Errorf("%s is lost: convert it, or list it in leftBehind", path)
	case old.Type() == today.Type():
		if !bytes.Equal(records.Marshal(old.Interface()), records.Marshal(today.Interface())) {
			t.Errorf("%s was %v, and is %v", path, old, today)
		}
	case old.Kind() == reflect.Struct:
		for field, value := range old.Fields() {
			if field.IsExported() && !leftBehind[old.Type().Name()+"."+field.Name] {
				wantKept(t, path+"."+field.Name, value, today.FieldByName(field.Name))
			}
		}
	case old.Kind() == reflect.Pointer:
		wantKept(t, path, old.Elem(), today.Elem())
	case old.Kind() == reflect.Slice:
		wantKept(t, path, old.Index(0), today.Index(0))
	case old.Kind() == reflect.Map:
		oldKey, key := old.MapKeys()[0], today.MapKeys()[0]
		wantKept(t, path, oldKey, key)
		wantKept(t, path, old.MapIndex(oldKey), today.MapIndex(key))
	}
}

func TestConversionKeepsEveryField(t *testing.T) {
	old := new(level3.State)
	fill(reflect.ValueOf(old).Elem(), 12)
	old.Level = level3.Level3
	l := &Ledger{later: &level3Ledger{State: old}}
	before := l.Snapshot()
	today, _ := l.Convert(sample.Hour)
	wantKept(t, "State", reflect.ValueOf(old), reflect.ValueOf(today))
	if !bytes.Equal(l.Snapshot(), before) {
		t.Error("showing the old ledger has changed it")
	}
}

func TestOnlyTheTimeOfRelease020IsJudgedAsItWas(t *testing.T) {
	for level, want := range map[level3.Level]sample.Time{0: 65 * sample.Second, level3.Level3: 0} {
		l := NewLedger(1)
		l.later.State.Level, l.later.State.Lines[1] = level, &level3.Line{}
		if today, _ := l.Convert(sample.Minute); today.LevelledAt != want {
			t.Errorf("a ledger of level %d that is converted at 60 s judges as 0.2.0 until %v s", level, today.LevelledAt.Seconds())
		}
	}
}
