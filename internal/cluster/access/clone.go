package access

// A clone has the CA key of its original, so the signature of a certificate does not tell which of them has issued it.

import (
	"fmt"

	"github.com/nereidfs/nereid/internal/net/certificate"
)

// getCloneID returns certificate.Identity.CloneID for a new credential.
func (s *Service) getCloneID() certificate.ID {
	if manifest := s.getManifest(); manifest != nil {
		if manifest.IsClone {
			return certificate.ID(manifest.ClusterId)
		}
		return 0
	}
	return s.config.Credential.GetIdentity().CloneID // The node is joining, and may already have the tokens of its cluster.
}

// isOfAnotherClone reports a credential that has no access. A cluster that was restored from the issuer has another ID, but has its registry.
func (s *Service) isOfAnotherClone(identity certificate.Identity) bool {
	return identity.CloneID != 0 && identity.CloneID != s.getCloneID() && s.registry.findRecord(KindCredential, identity.ID) == nil
}

// refuseCloneCredential admits a node while this one belongs to no cluster, and so cannot know its clone. The registry must not learn that credential.
func (s *Service) refuseCloneCredential(identity certificate.Identity) error {
	if identity.Role == certificate.RoleNode && s.getManifest() == nil {
		return nil
	}
	return fmt.Errorf("wrong cluster: %v was issued by the clone %v: check the addresses, or run 'nereid join' with a token of this cluster", identity, identity.CloneID)
}
