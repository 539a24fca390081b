package modelcheck

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestModels checks the payload model with three copies and a split. With more voters, the split takes too long.
func TestCodedPayloadModel(t *testing.T) {
	t.Parallel()
	modelPath, err := filepath.Abs("testdata/payload.pml")
	require.NoError(t, err)
	for dataFragmentCount, voterCount := range map[int]int{4: 6, 5: 8} {
		t.Run(fmt.Sprintf("%d of %d", dataFragmentCount, voterCount), func(t *testing.T) {
			t.Parallel()
			flags := []string{fmt.Sprint("-DVOTERS=", voterCount), fmt.Sprint("-DDATA_FRAGMENTS=", dataFragmentCount), "-DOMITS_SPLIT"}
			report := runSpin(t, modelPath, flags...)
			require.Contains(t, report, "errors: 0")
			require.NotRegexp(t, "max search depth too small|Search not completed", report)
			require.Contains(t, runSpin(t, modelPath, append(flags, "-DWITHOUT_QUORUM_OF_NEW_VOTERS")...), "assertion violated")
		})
	}
}
