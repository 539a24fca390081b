package acceptance

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// generateAlignments returns unsorted SAM text with readCount random reads.
func generateAlignments(readCount int) []byte {
	const chromosomeCount, chromosomeLength, readLength = 3, 5_000_000, 100
	random := rand.New(rand.NewPCG(1, 2))
	var text bytes.Buffer
	text.WriteString("@HD\tVN:1.6\tSO:unsorted\n")
	for index := range chromosomeCount {
		fmt.Fprintf(&text, "@SQ\tSN:chr%d\tLN:%d\n", index+1, chromosomeLength)
	}
	var bases, qualities [readLength]byte
	for index := range readCount {
		for offset := range bases {
			bases[offset], qualities[offset] = "ACGT"[random.IntN(4)], byte('#'+random.IntN(40))
		}
		fmt.Fprintf(&text, "read%d\t0\tchr%d\t%d\t60\t%dM\t*\t0\t0\t%s\t%s\n",
			index, 1+random.IntN(chromosomeCount), 1+random.IntN(chromosomeLength-readLength), readLength, bases, qualities)
	}
	return text.Bytes()
}

// runSamtoolsStages sorts inputPath in writeDirectory, renames the result, and then
// indexes and queries it in readDirectory. It returns the output of the query.
func runSamtoolsStages(t *testing.T, inputPath, writeDirectory, readDirectory string) string {
	runSamtools := func(arguments ...string) string {
		return requireSuccess(t, exec.CommandContext(t.Context(), "samtools", arguments...))
	}
	// The memory limit makes sort merge temporary files in writeDirectory.
	partialPath := filepath.Join(writeDirectory, "sorted.partial")
	runSamtools("sort", "--no-PG", "-m", "8M", "-O", "bam", "-o", partialPath, inputPath)
	require.NoError(t, os.Rename(partialPath, filepath.Join(writeDirectory, "sorted.bam")))
	sortedPath := filepath.Join(readDirectory, "sorted.bam")
	runSamtools("index", sortedPath)
	return runSamtools("view", sortedPath, "chr2:1000000-3000000")
}

func TestSamtoolsAcrossMountsEqualsLocalRun(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	localDirectory := t.TempDir()
	inputPath := filepath.Join(localDirectory, "reads.sam")
	writeFile(t, inputPath, generateAlignments(150_000))

	expected := runSamtoolsStages(t, inputPath, localDirectory, localDirectory)
	actual := runSamtoolsStages(t, inputPath, c.getMountPath(0, ""), c.getMountPath(1, ""))
	require.NotEmpty(t, expected)
	assert.True(t, expected == actual, "the output of samtools view differs")
	assertContent(t, readFile(t, filepath.Join(localDirectory, "sorted.bam")), c.getMountPath(1, "sorted.bam"))
	assertContent(t, readFile(t, filepath.Join(localDirectory, "sorted.bam.bai")), c.getMountPath(0, "sorted.bam.bai"))
}
