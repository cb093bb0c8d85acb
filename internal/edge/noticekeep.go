package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
)

// A notice is on some edge's disk, or with a second edge, before it is shown.
// An edge that is alone must alert all the same, so it waits only diskPatience for its disk.

const (
	diskPatience = 200 * time.Millisecond
	// patienceStep is the most that a freeze of the process takes from that.
	patienceStep = diskPatience / 8
)

// unshown is some notices that wait to be kept.
type unshown struct {
	list   []state.Notice
	onDisk chan struct{}
	isDone bool // Whether onDisk is closed. It belongs to runSaves.
}

// showOnceKept shows notices here, and on some other edges.
func (n *notices) showOnceKept(ctx context.Context, list []state.Notice, others []string) {
	u := &unshown{list: list, onDisk: make(chan struct{})}
	n.mu.Lock()
	n.unshown = append(n.unshown, u)
	n.mu.Unlock()
	chans.Signal(n.replica.pendingChanged)

	shown := make(chan struct{})
	defer close(shown)
	withAnother, isAlone := n.give(ctx, list, others, shown)
	n.await(u, withAnother, isAlone)
	n.show(list)

	n.mu.Lock()
	defer n.mu.Unlock()
	n.unshown = slices.DeleteFunc(n.unshown, func(other *unshown) bool { return other == u })
}

// give asks other edges to keep notices. It signals when one has, and closes isAlone once no more will.
// Those that are out of reach get a message after they are shown, in case it does arrive.
func (n *notices) give(ctx context.Context, list []state.Notice, others []string, shown <-chan struct{}) (withAnother, isAlone chan struct{}) {
	withAnother, isAlone = make(chan struct{}, 1), make(chan struct{})
	var calls sync.WaitGroup
	for _, name := range others {
		calls.Add(1)
		go func() {
			_, err := n.share.Call(ctx, name, list)
			calls.Done()
			if err == nil {
				chans.Signal(withAnother)
				return
			}
			<-shown
			n.mesh.SendRecord(name, mesh.Notices, list)
		}()
	}
	go func() {
		calls.Wait()
		close(isAlone)
	}()
	return withAnother, isAlone
}

// keepForAnother answers another edge's give. With that edge, two have the notices, so this one asks no third.
func (n *notices) keepForAnother(ctx context.Context, list []state.Notice) (struct{}, error) {
	n.showOnceKept(ctx, list, nil)
	return struct{}{}, nil
}

// await returns when notices may be shown.
func (n *notices) await(u *unshown, withAnother, isAlone <-chan struct{}) {
	for waited := time.Duration(0); ; waited += patienceStep {
		if waited == diskPatience/2 {
			go n.file.writeAhead(u.list)
		}
		step, gaveUp := time.After(patienceStep), (<-chan struct{})(nil)
		if waited >= diskPatience {
			step, gaveUp = nil, isAlone
		}
		select {
		case <-step:
			continue
		case <-u.onDisk:
		case <-withAnother:
		case <-gaveUp:
		}
		return
	}
}

// runSaves keeps the notices on disk. A write that fails is tried until it works.
func (n *notices) runSaves(ctx context.Context) {
	defer n.file.close()
	for failing := false; ; {
		err := n.save()
		if err != nil && !failing {
			n.opts.Log.Error("pending alerts could not be written to disk", "error", err)
		}
		if failing = err != nil; failing {
			chans.Sleep(ctx, diskPatience)
			chans.Signal(n.replica.pendingChanged)
		}
		select {
		case <-ctx.Done():
			return
		case <-n.replica.pendingChanged:
		}
	}
}

func (n *notices) save() error {
	var waiting []*unshown
	err := n.file.save(n.replica, func() (list []state.Notice) {
		n.mu.Lock()
		defer n.mu.Unlock()
		waiting = slices.Clone(n.unshown)
		for _, u := range waiting {
			list = append(list, u.list...)
		}
		return list
	})
	for _, u := range waiting {
		if err == nil && !u.isDone {
			u.isDone = true
			close(u.onDisk)
		}
	}
	return err
}
