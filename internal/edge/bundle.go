package edge

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/support"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Each edge makes and keeps its own share of a support bundle, so a transfer goes on through a change of leader or an outage.

// bundleInUse is how long after a part has been read that a second request gets the same share.
const bundleInUse = 10 * time.Second

type bundles struct {
	method *mesh.Method[records.BundleAsk, records.BundlePart]
	asked  chan struct{}

	mu     sync.Mutex
	packed []byte // Nil while it is being made.
	share  uint64
	readAt time.Time
}

func (e *Edge) serveBundles() {
	b := &e.bundles
	b.asked = make(chan struct{}, 1)
	b.method = mesh.NewMethod(e.mesh, mesh.Bundle, func(_ context.Context, ask records.BundleAsk) (records.BundlePart, error) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.share == 0 || ask.Begin && b.packed != nil && time.Since(b.readAt) > bundleInUse {
			b.packed, b.share = nil, 1+rand.Uint64N(1<<63)
			b.asked <- struct{}{} // The last one has been taken, or there would be nothing packed.
		}
		part := records.BundlePart{Share: b.share, Size: len(b.packed)}
		if rest := b.packed[min(max(ask.Offset, 0), len(b.packed)):]; !ask.Begin {
			part.Data = rest[:min(max(ask.Most, 0), len(rest))]
			if b.readAt = time.Now(); len(part.Data) == len(rest) {
				b.readAt = time.Time{}
			}
		}
		return part, nil
	})
}

func (e *Edge) runBundles(ctx context.Context) {
	for b := &e.bundles; ; {
		select {
		case <-ctx.Done():
			return
		case <-b.asked:
		}
		packed := e.packBundle(sched.As(ctx, sched.Upkeep))
		b.mu.Lock()
		b.packed = packed
		b.mu.Unlock()
	}
}

func (e *Edge) packBundle(ctx context.Context) (packed []byte) {
	var files []records.BundleFile
	if e.opts.Process != nil {
		files = e.opts.Process(ctx)
	}
	files = append(files, e.web.Diagnostics(ctx)...)
	inForce, secrets := e.farmSettings.effective.Shown()
	own, more := e.farmSettings.own.Shown()
	secrets = append(secrets, more...)
	sched.Do(ctx, func() {
		for i := range files {
			if strings.HasSuffix(files[i].Name, ".json") {
				files[i].Data = support.ScrubJSON(files[i].Data, secrets)
			} else if !strings.HasSuffix(files[i].Name, ".pprof") {
				files[i].Data = support.Scrub(files[i].Data, secrets)
			}
		}
		packed = support.Pack(append(files, records.BundleFile{Name: "settings.toml", Data: []byte(inForce)}, records.BundleFile{Name: "own-file.toml", Data: []byte(own)}))
	})
	return packed
}

// BundlePart asks any of the farm's edges.
func (e *Edge) BundlePart(ctx context.Context, ask records.BundleAsk) (*records.BundlePart, error) {
	part, err := e.bundles.method.Call(ctx, ask.Edge, ask)
	return &part, err
}

// Bundle implements model.Bundler.
func (b backend) Bundle(ctx context.Context, _ int, ask records.BundleAsk) (*records.BundlePart, error) {
	ask.Most = records.MostBundleBytes
	return b.BundlePart(ctx, ask)
}
