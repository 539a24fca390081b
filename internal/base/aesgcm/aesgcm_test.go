package aesgcm

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data)
	return data
}

func newCiphers(tb testing.TB, key []byte) (tested, standard cipher.AEAD) {
	tested, err := New(key)
	require.NoError(tb, err)
	standard, err = newStandardCipher(key)
	require.NoError(tb, err)
	return tested, standard
}

func TestEveryLengthMatchesStandardLibrary(t *testing.T) {
	lengths := []int{16 << 10, 16<<10 + 1, 1<<20 + 17, 2<<20 - 1} // The last two carry into the third byte of the counter.
	for length := range 2200 {
		lengths = append(lengths, length)
	}
	for _, length := range lengths {
		tested, standard := newCiphers(t, generateBytes(16))
		nonce, plaintext, additionalData, prefix := generateBytes(12), generateBytes(length), generateBytes(length*7%601), generateBytes(length%3)
		expected := standard.Seal(bytes.Clone(prefix), nonce, plaintext, additionalData)
		require.Equal(t, expected, tested.Seal(bytes.Clone(prefix), nonce, plaintext, additionalData), "length %d", length)

		memory := append(append(make([]byte, 0, len(expected)), prefix...), plaintext...)
		sealed := tested.Seal(memory[:len(prefix)], nonce, memory[len(prefix):], additionalData)
		require.Equal(t, expected, sealed, "length %d, in place", length)
		opened, err := tested.Open(sealed[:len(prefix)], nonce, sealed[len(prefix):], additionalData)
		require.NoError(t, err)
		require.Equal(t, append(prefix, plaintext...), opened, "length %d", length)
	}
}

func TestOpenRejectsEveryChangedBitAndTruncation(t *testing.T) {
	tested, _ := newCiphers(t, generateBytes(16))
	nonce, additionalData := generateBytes(12), generateBytes(21)
	sealed := tested.Seal(nil, nonce, generateBytes(1100), additionalData)
	destination := make([]byte, len(sealed))
	for _, input := range [][]byte{nonce, additionalData, sealed} {
		for bitIndex := range 8 * len(input) {
			input[bitIndex/8] ^= 1 << (bitIndex % 8)
			_, err := tested.Open(destination[:0], nonce, sealed, additionalData)
			require.Error(t, err, "bit %d of an input of %d bytes", bitIndex, len(input))
			input[bitIndex/8] ^= 1 << (bitIndex % 8)
		}
	}
	for length := range sealed {
		_, err := tested.Open(destination[:0], nonce, sealed[:length], additionalData)
		require.Error(t, err, "length %d", length)
	}
	require.Equal(t, make([]byte, len(sealed)), destination, "Open has exposed unauthenticated plaintext")
}

// mapGuardedPage returns a page after which any access faults.
func mapGuardedPage(t *testing.T) []byte {
	pageSize := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	require.NoError(t, unix.Mprotect(memory[pageSize:], unix.PROT_NONE))
	return memory[:pageSize:pageSize]
}

func TestNoAccessBeyondEndOfSlice(t *testing.T) {
	tested, _ := newCiphers(t, generateBytes(16))
	plaintextPage, sealedPage, nonce := mapGuardedPage(t), mapGuardedPage(t), generateBytes(12)
	for length := range 1100 {
		plaintext := plaintextPage[len(plaintextPage)-length:]
		sealed := tested.Seal(sealedPage[len(sealedPage)-length-tested.Overhead():][:0], nonce, plaintext, plaintext)
		_, err := tested.Open(plaintext[:0], nonce, sealed, bytes.Clone(plaintext))
		require.NoError(t, err)
	}
}

func BenchmarkSeal(b *testing.B) {
	tested, standard := newCiphers(b, generateBytes(16))
	for _, length := range []int{100, 16 << 10} {
		for name, aead := range map[string]cipher.AEAD{"selected": tested, "standard": standard} {
			b.Run(fmt.Sprintf("%s/length=%d", name, length), func(b *testing.B) {
				nonce, data := generateBytes(12), generateBytes(length+aead.Overhead())
				b.SetBytes(int64(length))
				for b.Loop() {
					aead.Seal(data[:0], nonce, data[:length], nonce[:5])
				}
			})
		}
	}
}
