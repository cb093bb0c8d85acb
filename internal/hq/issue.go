package hq

import (
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// issue is one version of the configuration as farms get it. Each part is worked out once for them all.
type issue struct {
	config  *records.Config
	key     string        // Of the archive's seals.
	message func() []byte // A packed records.Down.
	digest  func() uint64 // As in a records.Hello.
	rules   func() map[int]*records.Rule
}

func newIssue(config *records.Config, key string) *issue {
	return &issue{
		config:  config,
		key:     key,
		message: sync.OnceValue(func() []byte { return records.Pack(&records.Down{Config: restore.SealRules(key, config)}) }),
		digest:  sync.OnceValue(func() uint64 { return config.Recite().Config.Digest }),
		rules: sync.OnceValue(func() map[int]*records.Rule {
			byID := make(map[int]*records.Rule, len(config.Rules))
			for i := range config.Rules {
				byID[config.Rules[i].ID] = &config.Rules[i]
			}
			return byID
		}),
	}
}

// to returns one farm's, which is another only while some rule has stand-ins.
func (i *issue) to(farm int) *issue {
	if slices.ContainsFunc(i.config.Rules, func(r records.Rule) bool { return r.StandIns != nil }) {
		return newIssue(i.config.At(farm), i.key)
	}
	return i
}
