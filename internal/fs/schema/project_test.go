package schema

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nereidfs/nereid/internal/net/wire"
)

func TestStoreCountsTheFieldsOfTheStatKey(t *testing.T) {
	assert.True(t, wire.IsCountedKey(RootInode, StatKey()))
	assert.Equal(t, wire.UsageFieldOwner, StatFieldOwner)
	assert.Equal(t, wire.UsageFieldProject, StatFieldProject)
}
