package certificate_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/net/certificate"
	"github.com/nereidfs/nereid/internal/net/certificate/certificatetest"
)

// generateSuccessor returns one CA, before and after the retirement of former.
func generateSuccessor(t *testing.T, former certificate.Authority) (trusting, final certificate.Authority) {
	trusting, err := former.GenerateSuccessor()
	require.NoError(t, err)
	return trusting, certificate.Authority{Certificate: trusting.Certificate, Key: trusting.Key}
}

func TestPeersConnectOnlyAcrossAdjacentStepsOfAReplacement(t *testing.T) {
	first := certificatetest.GenerateAuthority(t)
	second, secondOnly := generateSuccessor(t, first)
	concurrent, _ := generateSuccessor(t, first)
	third, thirdOnly := generateSuccessor(t, secondOnly)
	authorities := map[string]certificate.Authority{"1": first, "1+2": second, "1+concurrent": concurrent, "2": secondOnly, "2+3": third, "3": thirdOnly}
	expectedPeers := map[string][]string{
		"1":            {"1", "1+2", "1+concurrent"},
		"1+concurrent": {"1", "1+2", "1+concurrent"},
		"1+2":          {"1", "1+2", "1+concurrent", "2", "2+3"},
		"2":            {"1+2", "2", "2+3"},
		"2+3":          {"1+2", "2", "2+3", "3"},
		"3":            {"2+3", "3"},
	}
	for serverName, serverAuthority := range authorities {
		assert.Equal(t, first.GetFingerprint(), serverAuthority.GetFingerprint())
		server := certificatetest.IssueCredential(t, serverAuthority, certificate.RoleNode)
		for clientName, clientAuthority := range authorities {
			_, err := performHandshake(t, server, certificatetest.IssueCredential(t, clientAuthority, certificate.RoleWorker).NewClientTLS(nil))
			if slices.Contains(expectedPeers[serverName], clientName) {
				assert.NoError(t, err, "server %s, client %s", serverName, clientName)
			} else {
				assert.ErrorContains(t, err, "CA has been replaced", "server %s, client %s", serverName, clientName)
			}
		}
		_, err := performHandshake(t, server, certificate.NewJoinTLS(second.GetCertificateDigest()))
		assert.Equal(t, slices.Contains(expectedPeers["2"], serverName), err == nil, "server %s, token of CA 2: %v", serverName, err)
	}
}

func TestLateRenewalRestoresNoFormerCA(t *testing.T) {
	first, path := certificatetest.GenerateAuthority(t), filepath.Join(t.TempDir(), "credential.pem")
	second, secondOnly := generateSuccessor(t, first)
	require.NoError(t, issueAtOffset(t, first, certificate.RoleNode, 0).Save(path))
	credential, err := certificate.LoadCredential(path)
	require.NoError(t, err)
	for _, step := range []struct{ renewed, expected certificate.Authority }{{second, second}, {first, second}, {secondOnly, secondOnly}, {second, secondOnly}} {
		renewed := issueAtOffset(t, step.renewed, certificate.RoleNode, 0)
		credential.Replace(renewed)
		require.NoError(t, credential.SaveRenewal(renewed))
		saved, err := credential.LoadSaved()
		require.NoError(t, err)
		assert.Equal(t, step.expected.GetRevision(), credential.GetAuthority().GetRevision())
		assert.Equal(t, step.expected.GetRevision(), saved.GetAuthority().GetRevision())
	}
}

func TestHandshakeUsesTheRenewalOfAnotherProcess(t *testing.T) {
	first, path := certificatetest.GenerateAuthority(t), filepath.Join(t.TempDir(), "credential.pem")
	second, secondOnly := generateSuccessor(t, first)
	require.NoError(t, issueAtOffset(t, first, certificate.RoleWorker, 0).Save(path))
	running, err := certificate.LoadCredential(path)
	require.NoError(t, err)
	require.NoError(t, issueAtOffset(t, second, certificate.RoleWorker, 0).Save(path))
	_, err = performHandshake(t, issueAtOffset(t, secondOnly, certificate.RoleNode, 0), running.NewClientTLS(nil))
	assert.NoError(t, err)
}
