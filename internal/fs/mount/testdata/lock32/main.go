// Command lock32 locks byte 0 of descriptor 3, prints a line, and after the end of its standard input waits for byte 1.
// With an argument, it locks them in the other order. It prints the result of that wait.
package main

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// waitCommand is F_SETLKW64.
const waitCommand = 14

func main() {
	offset := int64(len(os.Args) - 1)
	fmt.Println(unix.FcntlFlock(3, waitCommand, &unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}))
	_, _ = io.ReadAll(os.Stdin)
	fmt.Println(unix.FcntlFlock(3, waitCommand, &unix.Flock_t{Type: unix.F_WRLCK, Start: 1 - offset, Len: 1}))
}
