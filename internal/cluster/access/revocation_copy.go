package access

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
)

// loadRevocationCopy adds the revocations that a restore of every data directory has undone,
// and the credentials that it has forgotten, which stay valid and so must stay revocable.
// Errors of the marker directory are only logged, because a full system disk must not stop a node.
func (s *Service) loadRevocationCopy() {
	if s.config.MarkerDirectory == "" {
		return
	}
	s.revocationCopy = newRegistry(s.config.MarkerDirectory, s.config.Credential.GetAuthority())
	s.revocationCopy.path = filepath.Join(s.config.MarkerDirectory, fmt.Sprint("revocations-", s.config.Credential.GetIdentity().ID))
	if err := s.revocationCopy.load(); err != nil {
		s.config.Logger.Warn("ignoring the copy of the revocations", "error", err)
	}
	s.registry.merge(s.revocationCopy.getSnapshot().records...)
	s.copyRevocations(s.registry.getSnapshot().records)
}

func (s *Service) getManifest() *wire.ClusterManifest {
	if s.config.GetManifest == nil {
		return &wire.ClusterManifest{}
	}
	return s.config.GetManifest()
}

func (s *Service) copyRevocations(records []*wire.AccessRecord) {
	if manifest := s.getManifest(); s.revocationCopy == nil || manifest == nil || manifest.IsClone {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(records), func(record *wire.AccessRecord) bool {
		return record.RevocationTime == 0 && getKind(record) == KindToken
	})
	previous := s.revocationCopy.getSnapshot()
	if s.revocationCopy.merge(kept...); s.revocationCopy.getSnapshot() == previous {
		return
	}
	s.revocationCopy.removeObsoleteRecords()
	if err := s.revocationCopy.save(); err != nil {
		s.config.Logger.Warn("the revocations would not outlast a restore of the cluster", "error", err)
	}
}
