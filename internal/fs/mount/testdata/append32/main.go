// Command append32 appends its standard input to descriptor 3 in one pwritev2 call with RWF_APPEND.
package main

import (
	"io"
	"log"
	"os"

	"golang.org/x/sys/unix"
)

func main() {
	data, err := io.ReadAll(os.Stdin)
	if err == nil {
		_, err = unix.Pwritev2(3, [][]byte{data[:1], data[1:]}, 0, unix.RWF_APPEND)
	}
	if err != nil {
		log.Fatal(err)
	}
}
