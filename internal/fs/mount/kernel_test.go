package mount

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOldKernelIsRefused(t *testing.T) {
	for _, release := range []string{"6.1.0-61-amd64", "6.12.3", "7.0-rc1"} {
		assert.NoError(t, checkKernelRelease(release))
	}
	for _, release := range []string{"5.15.0-91-generic", "6.0.19", "unknown"} {
		assert.ErrorContains(t, checkKernelRelease(release), release)
	}
}
