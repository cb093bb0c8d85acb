package signed

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestOnlyTheSignedBytesGiveAProgram(t *testing.T) {
	key, file, _ := NewKey()
	program := []byte(strings.Repeat("a program ", 50))
	p := must.Get(Pack(Manifest{Release: "0.7.0", Processor: "linux/amd64", Formats: 7}, program))
	p.Sign(must.Get(ParseKey(file)))
	machine := Machine{Release: "0.6.0", Processor: "linux/amd64", Formats: 6, Keys: []string{PublicKey(key)}}
	open := func(file []byte) ([]byte, error) {
		p, err := Parse(file)
		if err != nil {
			return nil, err
		}
		m, err := machine.Choose([]Head{p.Head})
		if err != nil {
			return nil, err
		}
		var out bytes.Buffer
		err = m.Unpack(&out, bytes.NewReader(p.Body))
		return out.Bytes(), err
	}
	whole := p.Bytes()
	if got, err := open(whole); err != nil || !bytes.Equal(got, program) {
		t.Fatalf("%q, %v", got, err)
	}
	for at := range whole {
		changed := slices.Clone(whole)
		changed[at] ^= 1
		if _, err := open(changed); err == nil {
			t.Errorf("a change of byte %d passes", at)
		}
		if _, err := open(whole[:at]); err == nil {
			t.Errorf("the first %d bytes pass", at)
		}
	}
	other := must.Get(Pack(must.Get(p.Read()), bytes.ToUpper(program)))
	if err := must.Get(p.Read()).Unpack(new(bytes.Buffer), bytes.NewReader(other.Body)); !errors.Is(err, ErrDamaged) {
		t.Errorf("another program under the same head: %v", err)
	}
}

func TestRefusalsGiveTheReason(t *testing.T) {
	key, _, _ := NewKey()
	stranger, _, _ := NewKey()
	machine := Machine{Release: "0.10.0", Processor: "linux/amd64", Formats: 10, Keys: []string{PublicKey(key)}}
	for _, c := range []struct {
		release, processor string
		formats            int
		key                []byte
		want               string
	}{
		{"0.11.0", "linux/amd64", 11, key, ""},
		{"0.10.1-rc1", "linux/amd64", 10, key, ""},
		{"0.11.0", "linux/amd64", 11, nil, "not signed"},
		{"0.11.0", "linux/amd64", 11, stranger, "not among the machine's upgrade_keys"},
		{"0.11.0", "linux/arm64", 11, key, "for linux/arm64, and the machine's processor is linux/amd64"},
		{"0.9.0", "linux/amd64", 9, key, "0.9.0 is older than 0.10.0"},
		{"0.10.0-rc1", "linux/amd64", 10, key, "is older than 0.10.0"},
		{"0.12.0", "linux/amd64", 12, key, "one release at a time"},
	} {
		p := must.Get(Pack(Manifest{Release: c.release, Processor: c.processor, Formats: c.formats}, []byte("x")))
		if c.key != nil {
			p.Sign(c.key)
		}
		if _, err := machine.Choose([]Head{p.Head}); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s for %s: %v, want %q", c.release, c.processor, err, c.want)
		}
	}
}
