package acceptance

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSlurmHealthCheck(t *testing.T) {
	t.Parallel()
	c, stubDirectory := startCluster(t, 3, 1), t.TempDir()
	runInDirectory(t, stubDirectory, `printf '#!/bin/sh\necho "$REASON"' > sinfo; chmod +x sinfo; ln -s /bin/echo scontrol`)
	mountPoint := c.getMountPath(0, "")
	runCheck := func(path, currentReason string) (update string) {
		command := exec.Command("../../../examples/slurm/check-nereid.sh", path)
		command.Env = []string{"PATH=" + stubDirectory + ":" + os.Getenv("PATH"), "SLURMD_NODENAME=worker", "REASON=" + currentReason}
		return requireSuccess(t, command)
	}
	ownReason := "nereid: " + mountPoint + " is unusable"
	assert.Empty(t, runCheck(mountPoint, "none"))
	assert.Empty(t, runCheck(mountPoint, "repair"))
	assert.Equal(t, "update NodeName=worker State=RESUME\n", runCheck(mountPoint, ownReason))
	assert.Contains(t, runCheck(stubDirectory, "none"), "State=DRAIN")
	c.control("kill-mount", "0")
	assert.Equal(t, "update NodeName=worker State=DRAIN Reason="+ownReason+"\n", runCheck(mountPoint, "none"))
	assert.Empty(t, runCheck(mountPoint, "repair"))
}
