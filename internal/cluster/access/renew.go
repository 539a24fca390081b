package access

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// MinCertificateLifetime allows for the times in a certificate, which are whole seconds.
	MinCertificateLifetime = 3 * time.Second
	// maxCheckInterval bounds how long a machine that was suspended keeps an expired certificate.
	maxCheckInterval = 10 * time.Second
	renewalTimeout   = 10 * time.Second
)

// Renewer keeps a credential valid, in memory and in its file. Its calls must not overlap.
type Renewer struct {
	Credential *certificate.Credential
	Path       string
	// Network and Addresses locate a node. A node's credential needs neither, because it holds the CA key.
	Network   rpc.Network
	Addresses []string
	// Client, if set, uses Credential. Its peers are tried first, because all other nodes may have been replaced.
	Client *rpc.Client
	// Lifetime applies to a node's credential. Zero keeps the lifetime of its certificate.
	Lifetime time.Duration
	Logger   *slog.Logger

	// learnedAddresses come from the last renewal, so that a long-running client outlasts the configured nodes.
	learnedAddresses []string
}

// Run renews the certificate whenever that is due, until ctx ends.
func (r *Renewer) Run(ctx context.Context) {
	for clock.Sleep(ctx, min(getLifetime(r.Credential.GetIdentity())/10, maxCheckInterval)) {
		if err := r.RenewIfDue(ctx); err != nil && ctx.Err() == nil {
			r.Logger.Error("the certificate is not valid", "error", err)
		}
	}
}

func getLifetime(identity certificate.Identity) time.Duration {
	return identity.ExpiryTime.Sub(identity.IssueTime)
}

// RenewIfDue returns an error only if the renewal has failed and the certificate is not valid.
func (r *Renewer) RenewIfDue(ctx context.Context) error {
	identity := r.Credential.GetIdentity()
	lifetime := cmp.Or(r.Lifetime.Truncate(time.Second), getLifetime(identity))
	if !identity.IsRenewalDue() && lifetime == getLifetime(identity) {
		return nil
	}
	renewed, err := r.obtainCredential(ctx, lifetime)
	if err != nil {
		if invalidity := identity.CheckValidity("this machine"); invalidity != nil {
			return fmt.Errorf("%w; its renewal failed: %w", invalidity, err)
		}
		if ctx.Err() == nil {
			r.Logger.Warn("could not renew the certificate", "expiry_time", identity.ExpiryTime, "error", err)
		}
		return nil
	}
	r.Credential.Replace(renewed)
	r.Logger.Info("renewed the certificate", "expiry_time", renewed.GetIdentity().ExpiryTime)
	if err := r.saveCredential(); err != nil {
		r.Logger.Warn("the renewed certificate is only in memory", "error", err)
	}
	return nil
}

func (r *Renewer) obtainCredential(ctx context.Context, lifetime time.Duration) (*certificate.Credential, error) {
	if authority := r.Credential.GetAuthority(); authority.Key != nil {
		return authority.IssueCredential(setLifetime(r.Credential.GetIdentity(), lifetime))
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	addresses := slices.Concat(r.learnedAddresses, r.Addresses)
	if r.Client != nil {
		addresses = append(r.Client.ListConnectedAddresses(), addresses...)
	}
	renewed, addresses, err := enroll(ctx, r.Network, r.Credential.NewRenewalTLS(), addresses, methodRenew, func(publicKey []byte) rpc.Message {
		return &wire.RenewRequest{PublicKey: publicKey}
	})
	if err == nil {
		r.learnedAddresses = addresses
	}
	return renewed, err
}

// saveCredential does not undo a removal of the file, or a later join.
func (r *Renewer) saveCredential() error {
	saved, err := certificate.LoadCredential(r.Path)
	if err != nil {
		return err
	}
	if saved.GetIdentity().ID != r.Credential.GetIdentity().ID {
		return fmt.Errorf("%s now holds %v: restart this process to use it", r.Path, saved.GetIdentity())
	}
	return r.Credential.Save(r.Path)
}
