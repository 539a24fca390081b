package runner

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

const simulationPackage = "github.com/nereidfs/nereid/internal/verify/simulation"

var (
	//go:embed patches/runtime.patch
	runtimePatch string
	//go:embed patches/page-sizes.patch
	pageSizePatch string
)

// Binary is the path of a deterministic test binary.
type Binary string

// Build compiles the binary into outputDirectory, with extraPatches applied to the
// sources. The working directory must be inside the module.
func Build(ctx context.Context, outputDirectory string, extraPatches ...string) (Binary, error) {
	directories, err := readDirectories(ctx)
	if err != nil {
		return "", err
	}
	contents := map[string]string{}
	for _, patch := range append([]string{runtimePatch, pageSizePatch}, extraPatches...) {
		if err := applyPatch(patch, directories, contents); err != nil {
			return "", err
		}
	}
	overlayPath, err := writeOverlay(outputDirectory, contents)
	if err != nil {
		return "", err
	}
	binaryPath := filepath.Join(outputDirectory, "simulation.test")
	command := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-trimpath", "-tags=simulation", "-overlay", overlayPath, "-o", binaryPath, simulationPackage)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulation: %w\n%s", err, output)
	}
	return Binary(binaryPath), nil
}

func readDirectories(ctx context.Context) (map[string]string, error) {
	var variables map[string]string
	output, err := exec.CommandContext(ctx, "go", "env", "-json", "GOROOT", "GOMOD").Output()
	if err == nil {
		err = json.Unmarshal(output, &variables)
	}
	if err != nil {
		return nil, fmt.Errorf("run go env: %w", err)
	}
	return map[string]string{"GOROOT": variables["GOROOT"], "MODULE": filepath.Dir(variables["GOMOD"])}, nil
}

// writeOverlay returns the path of the file that the flag -overlay expects.
func writeOverlay(outputDirectory string, contents map[string]string) (string, error) {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for index, path := range slices.Sorted(maps.Keys(contents)) {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d-%s.overlay", index, filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(contents[path]), 0o644); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o644)
}
