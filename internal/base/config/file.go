package config

import (
	"fmt"
	"io"
	"os"

	"github.com/BurntSushi/toml"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nereidfs/nereid/internal/base/atomicfile"
)

// maxTextBytes refuses a wrong file, such as a device, before it fills the memory.
const maxTextBytes = 1 << 20

// ReadText returns the content of input, which is UTF-8 or has a byte order mark.
func ReadText(input io.Reader) (string, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxTextBytes+1))
	if len(content) > maxTextBytes {
		return "", fmt.Errorf("the text has more than %d bytes", maxTextBytes)
	}
	return string(content), err
}

// ReadTextFile is ReadText for the file at path.
func ReadTextFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := ReadText(file)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

// ReadTOML decodes the file at path into value. A key that a struct lacks is an error.
func ReadTOML(path string, value any) error {
	content, err := ReadTextFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	metadata, err := toml.Decode(content, value)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if unknownKeys := metadata.Undecoded(); len(unknownKeys) > 0 {
		return fmt.Errorf("%s: unknown key %q", path, unknownKeys[0].String())
	}
	return nil
}

// WriteTOML replaces the file at path with the encoding of value.
func WriteTOML(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, content, 0o644)
}
