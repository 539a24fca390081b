package node_test

import "testing"

func TestNodeWithADamagedFormatFileRejoins(t *testing.T) {
	for pattern, edit := range map[string]func([]byte) []byte{
		"NEREID-FORMAT":           func(content []byte) []byte { return make([]byte, len(content)) },
		"marker.format-version.*": removeFile,
	} {
		t.Run(pattern, func(t *testing.T) {
			runCorruptibleCluster(t, func(_ *testing.T, c *corruptibleCluster) {
				c.restartWithDamage(1, "engine/"+pattern, edit)
				c.checkReplacement()
			})
		})
	}
}
