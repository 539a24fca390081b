#!/bin/sh
# Installs the Debian packages that the tests need, unless their programs are present.
set -eu

packages=
for program in bcftools bwa chromium fio git make python3 rclone restic rpm rsync samtools snakemake spin sqlite3; do
	command -v $program >/dev/null || packages="$packages $program"
done
# Spin compiles its verifiers, and the acceptance tests compile programs on a mount.
command -v gcc >/dev/null || packages="$packages gcc libc6-dev"
command -v chattr >/dev/null || packages="$packages e2fsprogs"
command -v setfacl >/dev/null || packages="$packages acl"
# The soak cuts links in a network namespace.
command -v ip >/dev/null || packages="$packages iproute2"
[ -x /usr/sbin/nft ] || packages="$packages nftables"
# test-kernel.sh boots a guest.
command -v qemu-system-x86_64 >/dev/null || packages="$packages qemu-system-x86"
[ -x /sbin/depmod ] || packages="$packages kmod"
dpkg --status busybox-static >/dev/null 2>&1 || packages="$packages busybox-static"
sudo=sudo
[ "$(id -u)" -ne 0 ] || sudo=
[ -z "$packages" ] && command -v promtool >/dev/null && exit 0

$sudo apt-get update -qq
# Installing the package prometheus would start a server, so only promtool is taken from it.
if ! command -v promtool >/dev/null; then
	directory=$(mktemp -d)
	trap 'rm -rf "$directory"' EXIT
	(cd "$directory" && apt-get download -qq prometheus && dpkg-deb --extract prometheus_*.deb files)
	$sudo install "$directory/files/usr/bin/promtool" /usr/local/bin/
fi
# shellcheck disable=SC2086 # packages is a list of words
$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $packages
