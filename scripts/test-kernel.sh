#!/bin/bash
# Runs the mount's tests on Debian's own kernel, in a QEMU guest without a network.
# The arguments go to the test binaries, as in: scripts/test-kernel.sh -test.run=Permissions
# KERNEL_SERIES, such as 6.12, selects the newest kernel of another series than Debian 12's default, Linux 6.1.
# KERNEL_PACKAGE names a package instead.
set -euo pipefail
cd "$(dirname "$0")/.."

series=${KERNEL_SERIES:-6.1}
package=${KERNEL_PACKAGE:-$(apt-cache search --names-only "^linux-image-${series}[.][0-9]+(-|[+]deb)[0-9]+-amd64$" | cut -d' ' -f1 | sort -V | tail -n 1)}
kernel_directory=$PWD/bin/kernels/${package:?no kernel package is known; run apt-get update}
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

if [ ! -d "$kernel_directory" ]; then
	(cd "$directory" && apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$package" && dpkg-deb --extract ./*.deb package)
	version=$(ls "$directory/package/lib/modules")
	/sbin/depmod --basedir "$directory/package" "$version"
	mkdir -p "$directory/kernel/modules" bin/kernels
	cp "$directory/package/boot/vmlinuz-$version" "$directory/kernel/vmlinuz"
	# The prefix keeps the modules in the order in which they must be loaded.
	index=10
	for path in $(/sbin/modprobe --dirname "$directory/package" --set-version "$version" --show-depends --all virtio_pci 9pnet_virtio 9p fuse overlay loop |
		awk '$1 == "insmod" && !seen[$2]++ { print $2 }'); do
		cp "$path" "$directory/kernel/modules/$((index++))-${path##*/}"
	done
	mv "$directory/kernel" "$kernel_directory"
fi

root=$directory/root
mkdir -p "$root/host" "$root/tests"
cp -r "$kernel_directory/modules" /bin/busybox "$root"
CGO_ENABLED=0 go test -c -o "$root/tests" ./internal/fs/mount/...

# The guest runs the host's programs from a read-only share.
cat >"$root/init" <<'END'
#!/busybox sh
for module in /modules/*; do /busybox insmod "$module"; done
/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
/busybox mount -t proc proc /host/proc
/busybox mount -t sysfs sysfs /host/sys
/busybox mount -t fusectl fusectl /host/sys/fs/fuse/connections
/busybox mount -t devtmpfs devtmpfs /host/dev
/busybox mount -t tmpfs tmpfs /host/tmp
/busybox mount -t tmpfs tmpfs /host/var/tmp
/busybox ip link set lo up
for setting in symlinks hardlinks fifos regular; do echo 1 >"/host/proc/sys/fs/protected_$setting"; done
/busybox cp -r /tests /host/tmp
exec /busybox switch_root /host /bin/bash /tmp/tests/run
END
cat >"$root/tests/run" <<END
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
trap 'busybox poweroff -f' EXIT
uname -sr
for binary in /tmp/tests/*.test; do "\$binary" -test.timeout=30m -test.parallel=1 ${*@Q} || exit; done
echo 'All tests passed'
END
chmod +x "$root/init"
(cd "$root" && find . | busybox cpio -o -H newc >../initramfs 2>/dev/null)

# Emulation needs no privilege. Without tsc=reliable, every read of the clock would go to an emulated device.
timeout --foreground 1h qemu-system-x86_64 -accel tcg -cpu max -smp 8 -m 6G -nodefaults -nic none -display none -no-reboot -serial stdio \
	-virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
	-kernel "$kernel_directory/vmlinuz" -initrd "$directory/initramfs" -append 'console=ttyS0 quiet panic=-1 tsc=reliable mitigations=off no5lvl' \
	</dev/null | tee "$directory/output"
grep -q '^All tests passed' "$directory/output"
