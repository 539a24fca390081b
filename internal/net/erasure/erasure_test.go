package erasure

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/net/wire"
)

func encodeRandomBytes(t *testing.T, length int, code *wire.ErasureCode) ([]byte, *wire.PayloadReference, []*buffer.Buffer) {
	data := buffer.Allocate(length)
	defer data.Release()
	_, _ = rand.NewChaCha8([32]byte{}).Read(data.Bytes())
	reference, fragments, err := Encode(data, code)
	require.NoError(t, err)
	t.Cleanup(func() { ReleaseFragments(fragments) })
	return bytes.Clone(data.Bytes()), reference, fragments
}

func TestEveryMajorityRestoresEveryFragment(t *testing.T) {
	for _, code := range []*wire.ErasureCode{{DataFragmentCount: 4, ParityFragmentCount: 2}, {DataFragmentCount: 5, ParityFragmentCount: 3}} {
		for _, length := range []int{1, 16 << 10, 300_001, wire.MaxPayloadSize} {
			data, reference, fragments := encodeRandomBytes(t, length, code)
			var joined []byte
			for _, fragment := range fragments[:code.DataFragmentCount] {
				joined = append(joined, fragment.Bytes()...)
			}
			require.True(t, bytes.Equal(append(data, make([]byte, len(joined)-length)...), joined))
			for mask := range uint(1) << len(fragments) {
				if bits.OnesCount(mask) != reference.GetRequiredCount() {
					continue
				}
				available := slices.Clone(fragments)
				for index := range available {
					if mask>>index&1 == 0 {
						available[index] = nil
					}
				}
				for index, expected := range fragments {
					if available[index] == nil {
						restored, err := Reconstruct(reference, available, index, 0, reference.GetStoredLength())
						require.NoError(t, err)
						require.True(t, bytes.Equal(expected.Bytes(), restored.Bytes()))
						restored.Release()
					}
				}
			}
		}
	}
}

func TestReconstructionFromMislabeledFragmentFails(t *testing.T) {
	_, reference, f := encodeRandomBytes(t, 100_000, &wire.ErasureCode{DataFragmentCount: 4, ParityFragmentCount: 2})
	_, err := Reconstruct(reference, []*buffer.Buffer{nil, f[1], f[2], f[3], f[5], nil}, 0, 0, reference.GetStoredLength())
	require.ErrorContains(t, err, "has checksum")
}

// Stored fragments depend on the matrix of the library.
func TestParityIsThatOfTheStoredFormat(t *testing.T) {
	_, reference, _ := encodeRandomBytes(t, 100_000, &wire.ErasureCode{DataFragmentCount: 4, ParityFragmentCount: 2})
	require.Equal(t, []uint32{0x15517954, 0xc0b7a955}, reference.BlockChecksums[4:])
}
