package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzLoad(f *testing.F) {
	f.Add("addresses = [\"127.0.0.1:7400\", \"[::1]:1\"]\ncredential = \"worker.pem\"\ntimeout = \"25s\"\n")
	f.Add("addresses = 1\n[table]\nkey = true")
	f.Fuzz(func(t *testing.T, content string) {
		path := filepath.Join(t.TempDir(), "client.toml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		client, err := Load(path)
		if err != nil {
			require.ErrorContains(t, err, path)
			return
		}
		require.NoError(t, client.Validate())
		require.True(t, filepath.IsAbs(client.CredentialPath))
	})
}
