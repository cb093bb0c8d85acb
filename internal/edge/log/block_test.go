package log

import (
	"bytes"
	"testing"
)

func TestPlanesHaveEachFourthByte(t *testing.T) {
	for n := range 40 {
		words, want := make([]byte, 4*n), make([]byte, 4*n)
		for i := range words {
			words[i], want[i%4*n+i/4] = byte(7*i+1), byte(7*i+1)
		}
		if got := toPlanes(nil, words); !bytes.Equal(got, want) || !bytes.Equal(fromPlanes(got), words) {
			t.Errorf("%v gives %v", words, got)
		}
	}
}
