// Package certificatetest issues credentials for tests that run no access service.
package certificatetest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/certificate"
)

// GenerateAuthority returns the CA of a new cluster.
func GenerateAuthority(tb testing.TB) certificate.Authority {
	authority, err := certificate.GenerateAuthority()
	require.NoError(tb, err)
	return authority
}

// IssueCredential returns a new credential of role that is valid for 30 days.
func IssueCredential(tb testing.TB, authority certificate.Authority, role certificate.Role) *certificate.Credential {
	credential, err := authority.IssueCredential(certificate.Identity{
		ID: certificate.ID(rand.Uint64()), Name: "test", Role: role, IssueTime: time.Now(), ExpiryTime: time.Now().AddDate(0, 0, 30),
	})
	require.NoError(tb, err)
	return credential
}
