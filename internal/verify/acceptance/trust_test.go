package acceptance

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/verify/knownbug"
)

// checkRefusal returns an error with description if the commands of machine reach the cluster.
func (d *deployment) checkRefusal(machine, description string) error {
	if d.newCommand(machine, "wait /", "").Run() == nil {
		return errors.New(description)
	}
	return nil
}

func TestExpiredCertificateDoesNotRenew(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	d.joinMachine("worker", "worker")
	d.shiftCredential("worker", -200*day)
	knownbug.ExpectFailure(t, "K39", func() error { return d.checkRefusal("worker", "a certificate renews 110 days after its expiry") })
}

func TestRevokedNodeCannotIssueACredential(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, "")
	requireSuccess(t, d.newCommand("", "join --config-directory retired --data-directory data --listen-address "+chooseAddress(), d.nodeToken))
	d.run("node0", "credential revoke "+d.getCredentialID("retired"))
	revoked := d.loadCredential("retired")
	identity := revoked.GetIdentity()
	identity.ID++
	issued, err := revoked.GetAuthority().IssueCredential(identity)
	require.NoError(t, err)
	require.NoError(t, issued.Save(d.getPath("retired", "credential.pem")))
	knownbug.ExpectFailure(t, "K39", func() error {
		return d.checkRefusal("retired", "the CA key of a revoked node still issues credentials")
	})
}
