package api

import "testing"

func TestAPlotKeepsEveryBitOfAStatusWord(t *testing.T) {
	if got, _ := (Values{1 << 31}).MarshalJSON(); string(got) != "[2.147483648e+09]" {
		t.Errorf("got %s", got)
	}
}
