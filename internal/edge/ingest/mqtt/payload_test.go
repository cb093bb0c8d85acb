package mqtt

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func FuzzAFieldIsReadAsTheLibraryReadsIt(f *testing.F) {
	for _, seed := range []string{"\x10\x01", "\x18\x80\xa4\xb1\xad\xae\x34abc", "\x18\xff\xff\xff\xff\xff\xff\xff\x7f", "\x18\x80\x01", "\x0a\x02ab", "\x0a\x03ab", "\x0a\x00", "\x65abcd", "\x69abcdefgh", "\x80\x01\x01", "\x00\x00", "\x0b\x0c"} {
		f.Add(seed[0], []byte(seed[1:]))
	}
	f.Fuzz(func(t *testing.T, first byte, rest []byte) {
		data := append([]byte{first}, rest...)
		got, want := protoField{number: 1, bytes: data}, protoField{}
		id, typ, length := protowire.ConsumeField(data)
		if typ == protowire.StartGroupType {
			length = 0
		}
		if n := got.read(data); n != max(0, length) {
			t.Fatalf("its length is %d, not %d", length, n)
		} else if n == 0 {
			return
		}
		switch _, _, at := protowire.ConsumeTag(data); typ {
		case protowire.VarintType:
			want.number, _ = protowire.ConsumeVarint(data[at:])
		case protowire.BytesType:
			want.bytes, _ = protowire.ConsumeBytes(data[at:])
		default:
			want.number, _ = protowire.ConsumeFixed64(append(data[at:length:length], 0, 0, 0, 0))
		}
		if got.id != id || got.number != want.number || !bytes.Equal(got.bytes, want.bytes) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
