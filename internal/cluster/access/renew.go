package access

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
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
	// maxCheckInterval bounds how long a machine that was suspended keeps an expired certificate, and a running one a former CA.
	maxCheckInterval = 10 * time.Second
	renewalTimeout   = 10 * time.Second
	// revisionTimeout bounds the delay of a command by a node that has just stopped answering.
	revisionTimeout = 2 * time.Second
)

// Renewer keeps a credential valid, in memory and in its file. Its calls must not overlap.
type Renewer struct {
	Credential *certificate.Credential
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
		r.FollowAuthority(ctx)
	}
}

// FollowAuthority renews the certificate if a connected node has a later CA. It does nothing without r.Client.
func (r *Renewer) FollowAuthority(ctx context.Context) {
	if r.Client == nil || !r.exchangeRevision(ctx).IsAfter(r.Credential.GetAuthority().GetRevision()) {
		return
	}
	renewed, err := r.requestCredential(ctx)
	if err != nil {
		r.Logger.Warn("could not obtain a certificate of the new CA", "error", err)
		return
	}
	r.applyRenewal(renewed)
	r.exchangeRevision(ctx)
}

// exchangeRevision reports the CA in the credential file to a connected node, and returns the revision of the node, or zero.
// It first adopts a later CA from that file, because the nodes may already refuse the one in memory.
func (r *Renewer) exchangeRevision(ctx context.Context) certificate.Revision {
	savedRevision := r.Credential.AdoptSaved()
	ctx, cancel := context.WithTimeout(ctx, revisionTimeout)
	defer cancel()
	response, addresses := &wire.AuthorityRevision{}, r.Client.ListConnectedAddresses()
	if len(addresses) == 0 {
		return certificate.Revision{}
	}
	if _, err := r.Client.Call(ctx, addresses[rand.N(len(addresses))], methodExchangeRevision, encodeRevision(savedRevision), response, nil); err != nil {
		return certificate.Revision{}
	}
	return decodeRevision(response)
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
	r.applyRenewal(renewed)
	return nil
}

func (r *Renewer) applyRenewal(renewed *certificate.Credential) {
	r.Credential.Replace(renewed)
	r.Logger.Info("renewed the certificate", "expiry_time", renewed.GetIdentity().ExpiryTime)
	if err := r.Credential.SaveRenewal(renewed); err != nil {
		r.Logger.Warn("the renewed certificate is only in memory", "error", err)
	}
}

func (r *Renewer) obtainCredential(ctx context.Context, lifetime time.Duration) (*certificate.Credential, error) {
	if authority := r.Credential.GetAuthority(); authority.Key != nil {
		return authority.IssueCredential(setLifetime(r.Credential.GetIdentity(), lifetime))
	}
	return r.requestCredential(ctx)
}

func (r *Renewer) requestCredential(ctx context.Context) (*certificate.Credential, error) {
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
