package source

import (
	"reflect"

	"github.com/windsnap/windsnap/internal/sample"
)

// BytesHeldFor measures what a group's feed and watch keep, and what its lane knows of resends.
func (s *Stages) BytesHeldFor(g sample.Group) int64 {
	c := s.channel(g)
	c.lock()
	defer c.unlock()
	return bytesBehind(reflect.ValueOf([]any{c.feed, c.watch, &c.sifted}), map[uintptr]bool{})
}

// StallCarries keeps a group's from being made, until it is resumed.
func (s *Stages) StallCarries(g sample.Group) (resume func()) {
	c := s.channel(g)
	c.carrying <- struct{}{}
	return func() { <-c.carrying }
}

// bytesBehind counts what a value points to, and leaves out spare capacity.
func bytesBehind(v reflect.Value, seen map[uintptr]bool) (bytes int64) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && !seen[v.Pointer()] {
			seen[v.Pointer()] = true
			bytes = int64(v.Type().Elem().Size()) + bytesBehind(v.Elem(), seen)
		}
	case reflect.Interface:
		bytes = bytesBehind(v.Elem(), seen)
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += bytesBehind(v.Field(i), seen)
		}
	case reflect.Slice:
		for i := range v.Len() {
			bytes += int64(v.Type().Elem().Size()) + bytesBehind(v.Index(i), seen)
		}
	case reflect.Map:
		for _, value := range v.Seq2() {
			bytes += int64(v.Type().Key().Size()+v.Type().Elem().Size()) + bytesBehind(value, seen)
		}
	default:
	}
	return bytes
}
