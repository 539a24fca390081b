package kvserver

import "github.com/nereidfs/nereid/internal/storage/engine"

// GetEngine lets the cluster tests inspect and damage rows.
func (s *Store) GetEngine() *engine.Engine { return s.engine }
