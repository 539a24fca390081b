package access

import (
	"context"
	"time"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/rpc"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// Administrator manages tokens and credentials through any of Addresses. Client needs the admin role.
type Administrator struct {
	Client    *rpc.Client
	Addresses []string
}

// Change is a token that was created, or an entry that was revoked.
type Change struct {
	Entry
	// UnconfirmedNodes did not answer. Each receives the change when it reaches a peer again.
	UnconfirmedNodes []string `json:"unconfirmed_nodes"`
}

func buildChange(response *wire.AccessChangeResponse) Change {
	return Change{buildEntry(response.Record, response.Record.GetAuthorityRank()), append([]string{}, response.UnconfirmedAddresses...)}
}

// CreateToken returns a new token for role.
func (a Administrator) CreateToken(ctx context.Context, role certificate.Role, lifetime time.Duration) (Token, Change, error) {
	var response wire.AccessChangeResponse
	err := callUntilAnswered(ctx, a.Client, a.Addresses, methodCreateToken, &wire.CreateTokenRequest{Role: string(role), LifetimeNanoseconds: int64(lifetime)}, &response)
	return Token{response.Token}, buildChange(&response), err
}

// ListEntries returns the tokens or the credentials, oldest first.
func (a Administrator) ListEntries(ctx context.Context, kind Kind) ([]Entry, error) {
	var response wire.AccessRecords
	err := callUntilAnswered(ctx, a.Client, a.Addresses, methodListRecords, nil, &response)
	entries := []Entry{}
	for _, record := range response.Records {
		if getKind(record) == kind {
			entries = append(entries, buildEntry(record, response.AuthorityRank))
		}
	}
	return entries, err
}

// Revoke ends a token or a credential for good. It is idempotent.
func (a Administrator) Revoke(ctx context.Context, kind Kind, id certificate.ID) (Change, error) {
	var response wire.AccessChangeResponse
	err := callUntilAnswered(ctx, a.Client, a.Addresses, methodRevoke, &wire.RevokeRequest{Id: uint64(id), IsToken: kind == KindToken}, &response)
	return buildChange(&response), err
}

// ReplaceAuthority gives the cluster a new CA that trusts the former one, unless a replacement is in progress.
func (a Administrator) ReplaceAuthority(ctx context.Context) (unconfirmedNodes []string, _ error) {
	var response wire.AccessChangeResponse
	err := callUntilAnswered(ctx, a.Client, a.Addresses, methodReplaceAuthority, &wire.ReplaceAuthorityRequest{}, &response)
	return append([]string{}, response.UnconfirmedAddresses...), err
}

// RetireAuthority ends the trust in the former CA. It fails while a credential has only that CA,
// unless revokesOutdated is true and the credential is not of the node role. It is idempotent.
func (a Administrator) RetireAuthority(ctx context.Context, revokesOutdated bool) (unconfirmedNodes []string, _ error) {
	var response wire.AccessChangeResponse
	err := callUntilAnswered(ctx, a.Client, a.Addresses, methodRetireAuthority, &wire.RetireAuthorityRequest{RevokesOutdatedCredentials: revokesOutdated}, &response)
	return append([]string{}, response.UnconfirmedAddresses...), err
}
