#!/bin/sh
# Builds the Debian package of the program at PROGRAM_PATH in OUTPUT_DIRECTORY.
set -eu
program="${1:?usage: build.sh PROGRAM_PATH OUTPUT_DIRECTORY}"
output_directory="${2:?usage: build.sh PROGRAM_PATH OUTPUT_DIRECTORY}"
source="$(dirname "$0")"
root="$(mktemp -d)"
trap 'rm -rf "$root"' EXIT
umask 022
chmod 755 "$root"

install -D "$program" "$root/usr/bin/nereid"
install -d "$root/usr/sbin"
ln -s ../bin/nereid "$root/usr/sbin/mount.nereid"
install -D -m 644 -t "$root/usr/lib/systemd/system" "$source"/*.service
install -D -m 644 "$source/logrotate" "$root/etc/logrotate.d/nereid"
install -D -m 644 -t "$root/usr/share/doc/nereid" "$source"/../*.md
cp -r --no-preserve=mode "$source/../docs" "$source/../examples" "$root/usr/share/doc/nereid"
"$program" completion bash | install -D -m 644 /dev/stdin "$root/usr/share/bash-completion/completions/nereid"
"$program" completion zsh | install -D -m 644 /dev/stdin "$root/usr/share/zsh/vendor-completions/_nereid"
"$program" completion fish | install -D -m 644 /dev/stdin "$root/usr/share/fish/vendor_completions.d/nereid.fish"

# A tilde orders a pseudo-version before its release. A build without version control has no version.
version="$("$program" version | awk '{ print ($2 ~ /^v/ ? substr($2, 2) : "0.0.0-devel") }' | tr - '~')"
install -D "$source/postinst" "$root/DEBIAN/postinst"
echo /etc/logrotate.d/nereid >"$root/DEBIAN/conffiles"
cat >"$root/DEBIAN/control" <<CONTROL
Package: nereid
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: The Nereid developers <nereid@example.invalid>
Installed-Size: $(du -sk "$root" | cut -f 1)
Suggests: logrotate
Section: admin
Priority: optional
Description: distributed filesystem in which every call is a transaction
 This package has the storage node, the FUSE mount and the administration tools.
CONTROL
mkdir -p "$output_directory"
dpkg-deb --root-owner-group --build "$root" "$output_directory"
