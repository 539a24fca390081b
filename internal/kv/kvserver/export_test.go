package kvserver

import "github.com/nereidfs/nereid/internal/storage/engine"

// GetEngine lets the cluster tests inspect and damage rows.
func (s *Store) GetEngine() *engine.Engine { return s.engine }

// SetMaxReaderKeyCount replaces maxReaderKeyCount.
func (s *Store) SetMaxReaderKeyCount(count int64) { s.maxReaderKeyCount.Store(count) }
