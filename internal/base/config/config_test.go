package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const validContent = "addresses = [\"127.0.0.1:7400\", \"[::1]:7401\"]\ncredential = \"worker.pem\"\n"

func writeConfigFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "client.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func TestLoadResolvesCredentialRelativeToFile(t *testing.T) {
	for name, content := range map[string]string{
		"plain":           validContent,
		"CRLF":            strings.ReplaceAll(validContent, "\n", "\r\n"),
		"byte order mark": "\ufeff" + validContent,
	} {
		t.Run(name, func(t *testing.T) {
			path := writeConfigFile(t, content)
			client, err := Load(path)
			require.NoError(t, err)
			assert.Equal(t, Client{
				Addresses:      []string{"127.0.0.1:7400", "[::1]:7401"},
				CredentialPath: filepath.Join(filepath.Dir(path), "worker.pem"),
				KnownNodesPath: path + ".nodes",
			}, client)
		})
	}
}

func TestLoadNamesInvalidSetting(t *testing.T) {
	for content, expectedMessage := range map[string]string{
		"": "addresses must name",
		"addresses = [\"127.0.0.1:1\"]\ncredential = \"\"": "credential must not be empty",
		"addresses = 7":                                     `line 1 (last key "addresses")`,
		validContent + "palette = 1":                        `unknown key "palette"`,
		validContent + "timeout = 30":                       "timeout must be at least",
		validContent + "timeout = \"soon\"":                 `"soon"`,
		strings.Replace(validContent, ":7400", "", 1):       `address "127.0.0.1" must have the form HOST:PORT`,
		strings.Replace(validContent, ":7400", ":74000", 1): `address "127.0.0.1:74000"`,
	} {
		path := writeConfigFile(t, content)
		_, err := Load(path)
		assert.ErrorContains(t, err, expectedMessage)
		assert.ErrorContains(t, err, path)
	}
}

func TestWrittenFileLoadsUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.toml")
	for _, timeout := range []time.Duration{0, 3 * time.Second} {
		expected := Client{Addresses: []string{"127.0.0.1:7400"}, CredentialPath: "/a b", Timeout: timeout, KnownNodesPath: path + ".nodes"}
		require.NoError(t, WriteTOML(path, expected))
		actual, err := Load(path)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}
