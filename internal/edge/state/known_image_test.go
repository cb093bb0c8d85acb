//go:build known

package state_test

import "testing"

func TestKnownAnAlertThatSharedALostSnapshotGetsAnotherID(t *testing.T) {
	lost, image := newLedger(t, hot, "a"), newLedger(t, hot, "a")
	opener, f := found(2, second), found(1, second+second/2)
	lost.tell(2*second, opener)
	lost.tell(2*second, f)
	image.tell(40*second, f)
	if had, has := lost.alert(f).Snapshot, image.alert(f).Snapshot; had != has {
		t.Errorf("the alert has two snapshot ids: %s and %s", had, has)
	}
}
