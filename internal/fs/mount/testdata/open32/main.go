// Command open32 opens each line of its input without O_LARGEFILE, for reading and for writing, and prints the highest errno.
package main

import (
	"bufio"
	"fmt"
	"os"
	"syscall"
	"unsafe"
)

func main() {
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		path := append([]byte(input.Text()), 0)
		var maxErrno syscall.Errno
		for _, flags := range []uintptr{syscall.O_WRONLY, syscall.O_RDONLY} {
			descriptor, _, errno := syscall.Syscall(syscall.SYS_OPEN, uintptr(unsafe.Pointer(&path[0])), flags, 0)
			if maxErrno = max(maxErrno, errno); errno == 0 {
				_ = syscall.Close(int(descriptor))
			}
		}
		fmt.Println(int(maxErrno))
	}
}
