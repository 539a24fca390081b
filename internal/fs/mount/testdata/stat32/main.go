// Command stat32 prints the link count of its argument, from the stat64 call of i386.
package main

import (
	"fmt"
	"log"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func main() {
	const systemCallStat64 = 195
	path, err := unix.BytePtrFromString(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	var status unix.Stat_t
	if _, _, errno := unix.Syscall(systemCallStat64, uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(&status)), 0); errno != 0 {
		log.Fatal(errno)
	}
	fmt.Print(status.Nlink)
}
