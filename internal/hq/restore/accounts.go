package restore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A backup lacks the revocations that came after it. So headquarters refuses its accounts until
// an admin has confirmed them. A farm's later list may not be the last, so it confirms nothing.

// Machine is what the restored machine knows besides its archive.
type Machine struct {
	Name    string
	Revoked []trust.Revocation
}

// doubtAccess adds to a batch the backup's accounts and certificates, as far as they can be trusted.
// Under a new authority, none of its certificates works.
func doubtAccess(b *archive.Batch, config *records.Config, self Machine, hasNewAuthority bool) error {
	state, err := access.Decode(config.Access)
	if err != nil {
		return err
	}
	state.Doubt()
	endSessions(b)
	for _, r := range self.Revoked {
		state.KeepRevoked(r)
	}
	if hasNewAuthority {
		state.ChangeAuthority(self.Name)
	}
	index.Set(b, index.Access.Key(), state.Encode())
	return nil
}

// endSessions signs everybody out, and ends the sign-in links, since nothing shows which had ended.
func endSessions(b *archive.Batch) {
	b.Clear = append(b.Clear, archive.Prefix(index.Web.Named(model.SessionKeys)))
}

// MendAccess adds to a batch what a farm knows of the changes of access that headquarters has lost, and makes those of the policy.
func MendAccess(from index.Reader, b *archive.Batch, life *Lineage, config *records.Config, policy *model.Policy, farm int, isMessenger bool, said *records.Recital) error {
	if isMessenger && said.Access == nil {
		return nil
	}
	ours, err := access.Decode(config.Access)
	if err != nil {
		return err
	}
	ranLost := life != nil && life.Lost(config, said.Config.Version)
	theirs, err := access.Decode(said.Access)
	if err != nil {
		return fmt.Errorf("the farm's accounts: %w", err)
	}
	isProven, err := isLostChange(from, theirs.Seal)
	if !isProven && !ranLost || err != nil {
		return err
	}
	before := ours.Encode()
	if isProven && theirs.Seal.At > ours.Doubted { // So this is a disk image.
		ours.Doubt()
		endSessions(b)
		doubtPolicy(policy)
	}
	narrow := ours.Narrow
	if isMessenger {
		narrow = ours.NarrowByEdge
	}
	if narrow(farm, theirs, isProven); ours.Doubted != 0 {
		ours.Regain(farm, theirs)
	}
	if isLost, err := regainPolicy(from, policy, theirs.Deposit); err != nil {
		return err
	} else if isLost && ours.Deposit.At < theirs.Deposit.At { // The same backup may be restored again.
		ours.Deposit = theirs.Deposit
	}
	if !bytes.Equal(before, ours.Encode()) {
		index.PutEdit(b, config, model.Edit{Access: ours.Encode()}, config.Version+1)
	}
	return nil
}

// SharesPast reports whether a farm's accounts, if it has any, came from this archive or the one that it was restored from.
// Those of an archive that was begun empty would cut the farm's gateways off.
func SharesPast(from index.Reader, config *records.Config, said *records.Recital) (bool, error) {
	ours, ourErr := access.Decode(config.Access)
	theirs, err := access.Decode(said.Access)
	switch {
	case err != nil || ourErr != nil:
		return false, errors.Join(err, ourErr)
	case ours.Doubted != 0 || said.Access == nil:
		return true, nil
	case theirs.Seal.At == 0: // They were last changed before 0.4.0.
		return said.Config.Version >= config.Floor, nil
	}
	return isOwn(from, theirs.Seal, nil)
}

// unconfirmed tells, in plain words, of the accounts and grants that wait.
func unconfirmed(config *records.Config, provider *access.Provider) []string {
	var names []string
	if provider != nil && provider.Unconfirmed {
		names = []string{"company sign-in"}
	}
	if state, err := access.Decode(config.Access); err == nil { // Every request reports an unreadable state.
		names = append(names, state.Unconfirmed()...)
	}
	if names == nil {
		return nil
	}
	return []string{fmt.Sprintf(`headquarters was restored, and refuses the backup's people and tokens (%s): remove any that were revoked since, and run "windsnap users confirm"`,
		catalog.SomeOf(names))}
}
