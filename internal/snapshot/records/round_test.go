package records

import (
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func shippedPieces() (list []Shipped) {
	const end = 1_800_000_000 * sample.Second
	for i := range 12 {
		to := end + sample.Time(i/3)*1_234_567
		list = append(list, Shipped{Piece: Piece{
			Group: sample.Group{Turbine: 7 * (i / 3), Kind: sample.KindID(i % 3)}, Span: sample.Span{From: to - 100*sample.Millisecond, To: to}, Data: []byte{2, byte(i)},
			Mark: Mark{Digest: ^uint64(i), Edition: 900, By: []string{"f1-edge-1", "f1-edge-2"}[i/6], Opened: end - 30*sample.Second + sample.Time(i)*70_001, Closed: to + sample.Time(i)*90_001},
		}})
	}
	return list
}

func TestARoundIsDecodedAsItsPieces(t *testing.T) {
	list := shippedPieces()
	list[1].Period, list[2].Timed, list[3].Data, list[4].Mark.Edition = sample.Second, true, nil, 1<<63+5
	list[3].Gaps = []Gap{{Span: list[3].Span, Reason: SourceSilent, Open: true}}
	var up Up
	if err := Unmarshal(Marshal(Up{N: 1, Round: NewRound(list)}), &up); err != nil || len(up.Pieces) != len(list) {
		t.Fatalf("it has %d pieces, and the error %v", len(up.Pieces), err)
	}
	for i, want := range list {
		got := Shipped{Piece: up.Pieces[i], Period: up.PeriodOf(i)}
		if got.Mark = up.Marks[i]; want.Timed {
			want.Gaps, want.Timed = []Gap{TimedNote(want.Span)}, false
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("piece %d is %+v, want %+v", i, got, want)
		}
	}
}

func TestARoundHasUnderHalfOfItsPiecesEnvelopes(t *testing.T) {
	list, apart := shippedPieces(), 0
	for _, p := range list {
		apart += len(Marshal(Up{N: 1000, Pieces: []Piece{p.Piece}, Marks: []Mark{p.Mark}}))
	}
	if together := len(Marshal(Up{N: 1000, Round: NewRound(list)})); 2*together > apart {
		t.Errorf("it has %d bytes, and they have %d", together, apart)
	}
}

func TestADamagedRoundIsRefused(t *testing.T) {
	whole := NewRound(shippedPieces())
	for size := range whole.Heads {
		short := *whole
		if short.Heads = whole.Heads[:size]; Unmarshal(Marshal(Up{Round: &short}), new(Up)) == nil {
			t.Fatalf("%d bytes of its heads are enough", size)
		}
	}
	if whole.Edges = whole.Edges[:1]; Unmarshal(Marshal(Up{Round: whole}), new(Up)) == nil {
		t.Error("it needs no second edge")
	}
}
