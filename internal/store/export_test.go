package store

import "github.com/nereidfs/nereid/internal/storage"

// GetEngine lets the cluster tests inspect and damage rows.
func (s *Store) GetEngine() *storage.Engine { return s.engine }
