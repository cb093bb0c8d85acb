package catalog

import "testing"

func TestOnlyTheFirstCatalogueMayChangeWhichKindsReportOnChange(t *testing.T) {
	next := Reference(1, 1)
	next.Kinds[21].OnChange = !next.Kinds[21].OnChange
	if err := next.Follows(Reference(0, 0)); err != nil {
		t.Errorf("after the one that headquarters starts with: %v", err)
	}
	emptied := Reference(0, 0)
	emptied.Version = 3
	if next.Follows(Reference(1, 1)) == nil || next.Follows(emptied) == nil {
		t.Error("it follows a catalogue under which samples may be stored")
	}
}
