package restore

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Webhooks, company sign-in and retention are headquarters' own, and no farm may read their secrets. So that a restore
// doesn't undo their changes, farms keep a deposit: a copy that only the archive's key opens.

// The parts in model.Policy.Changed, besides each webhook's id.
const providerPart, trendsPart, budgetPart = "/provider", "/trends", "/budget"

// removalsKept bounds the removed webhooks that a policy remembers.
const removalsKept = 1000

func lockOf(key string) cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(access.Digest("deposit " + key)))))
}

func partsOf(p *model.Policy) map[string][]byte {
	parts := map[string][]byte{providerPart: nil, trendsPart: records.Marshal(p.TrendsKept), budgetPart: records.Marshal(p.BudgetMB)}
	if p.Provider != nil {
		grants := *p.Provider
		grants.Unconfirmed = false // To confirm the backup's is not to overrule a later one.
		parts[providerPart] = records.Marshal(grants)
	}
	for _, hook := range p.Webhooks {
		parts[hook.ID] = records.Marshal(hook)
	}
	return parts
}

// Deposit dates what a policy changes, and adds to a batch the configuration that takes its copy to the farms.
func Deposit(from index.Reader, b *archive.Batch, config *records.Config, old, next *model.Policy) error {
	state, err := access.Decode(config.Access)
	if err != nil {
		return err
	}
	key, err := seal(from, b, state)
	if err != nil {
		return err
	}
	at := state.Seal.At
	next.Changed = changesOf(old, next, at)
	state.Deposit = access.Deposit{At: at, Locked: lockOf(key).Seal(nil, nil, records.Marshal(next), index.Seals.Key(uint64(at)))}
	index.PutEdit(b, config, model.Edit{Access: state.Encode()}, config.Version+1)
	return nil
}

func changesOf(old, next *model.Policy, at sample.Time) map[string]sample.Time {
	changed, was, is := maps.Collect(maps.All(old.Changed)), partsOf(old), partsOf(next)
	for _, parts := range []map[string][]byte{was, is} {
		for part := range parts {
			if !bytes.Equal(was[part], is[part]) {
				changed[part] = at
			}
		}
	}
	if times := slices.Sorted(maps.Values(changed)); len(times) > removalsKept {
		maps.DeleteFunc(changed, func(part string, at sample.Time) bool {
			_, exists := is[part]
			return !exists && at < times[len(times)-removalsKept]
		})
	}
	return changed
}

// doubtPolicy is for a policy from a backup or a disk image. Its grants may have ended, or be the work of a revoked admin. Its
// retention may have been lengthened, and later holds are lost, so nothing is deleted by it.
func doubtPolicy(p *model.Policy) {
	if p.Provider != nil {
		p.Provider.Unconfirmed = true
	}
	p.Stopped.Snapshots, p.RetentionDays = cmp.Or(p.RetentionDays, p.Stopped.Snapshots), 0
	stopTrends(p)
}

func stopTrends(p *model.Policy) {
	if p.TrendsKept != nil {
		p.Stopped.Trends, p.TrendsKept = cmp.Or(*p.TrendsKept, p.Stopped.Trends), new(0)
	}
}

// lostPolicy opens a deposit, if that is headquarters' own and of a change that it no longer has.
func lostPolicy(from index.Reader, d access.Deposit) (p *model.Policy, err error) {
	key, err := index.Get[string](from, index.Seals.Key())
	if key.Value == nil {
		return nil, err
	}
	isLost, err := lacksChange(from, d.At)
	if plain, notOurs := lockOf(*key.Value).Open(nil, nil, d.Locked, index.Seals.Key(uint64(d.At))); isLost && notOurs == nil {
		err = records.Unmarshal(plain, &p)
	}
	return p, err
}

// regainPolicy takes from a farm's deposit each part whose last change headquarters has lost.
func regainPolicy(from index.Reader, p *model.Policy, d access.Deposit) (isLost bool, _ error) {
	later, err := lostPolicy(from, d)
	if later == nil || err != nil {
		return false, err
	}
	p.Changed = maps.Collect(maps.All(p.Changed))
	for _, part := range slices.Sorted(maps.Keys(later.Changed)) {
		if later.Changed[part] <= p.Changed[part] {
			continue
		}
		switch p.Changed[part] = later.Changed[part]; part {
		case providerPart:
			if p.Provider = later.Provider; p.Provider != nil { // A yet later change may have reached no farm.
				p.Provider.Unconfirmed = true
			}
		case budgetPart:
			p.BudgetMB = later.BudgetMB
		case trendsPart:
			p.TrendsKept, p.Stopped.Trends = later.TrendsKept, 0
			stopTrends(p)
		default:
			regainWebhook(p, later, d.At, part)
		}
	}
	if p.Stopped.Snapshots != 0 {
		p.Stopped.Snapshots = cmp.Or(later.RetentionDays, later.Stopped.Snapshots)
	}
	return true, nil
}

// regainWebhook makes one webhook as it was at some time, unless an admin has since added its receiver again.
func regainWebhook(p, later *model.Policy, at sample.Time, id string) {
	hasID := func(w model.Webhook) bool { return w.ID == id }
	p.Webhooks = slices.DeleteFunc(p.Webhooks, hasID)
	i := slices.IndexFunc(later.Webhooks, hasID)
	if i < 0 {
		return
	}
	lost := later.Webhooks[i]
	if !slices.ContainsFunc(p.Webhooks, func(w model.Webhook) bool {
		return p.Changed[w.ID] > at && w.URL == lost.URL && slices.Equal(w.To, lost.To) && (w.Secret == lost.Secret || !w.IsPager())
	}) {
		p.Webhooks = append(p.Webhooks, lost)
	}
}

// stopped tells, in plain words, of the retention that a restore has turned off.
func stopped(p *model.Policy) (out []string) {
	if days := p.Stopped.Snapshots; days != 0 {
		out = append(out, fmt.Sprintf(`headquarters was restored, and has turned off its retention of %d days, since it may have lost holds: put those back, and then run "windsnap retention DAYS" or "windsnap retention off"`, days))
	}
	if days := p.Stopped.Trends; days != 0 {
		out = append(out, fmt.Sprintf(`headquarters was restored, and no longer deletes trends after %d days, since that may have been changed: run "windsnap trends keep DAYS"`, days))
	}
	return out
}
