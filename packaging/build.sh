#!/bin/sh
# Builds a package of the program at PROGRAM_PATH in OUTPUT_DIRECTORY. Both formats have the same files and fields.
set -eu
usage='usage: build.sh PROGRAM_PATH OUTPUT_DIRECTORY [deb|rpm]'
program="${1:?$usage}"
output_directory="$(realpath -m "${2:?$usage}")"
format="${3:-deb}"
source="$(dirname "$0")"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
root="$work_directory/root"
umask 022

summary='distributed filesystem in which every call is a transaction'
description='This package has the storage node, the FUSE mount and the administration tools.'
maintainer='The Nereid developers <nereid@example.invalid>'
config_path=/etc/logrotate.d/nereid

install -D "$program" "$root/usr/bin/nereid"
install -d "$root/usr/sbin"
ln -s ../bin/nereid "$root/usr/sbin/mount.nereid"
install -D -m 644 -t "$root/usr/lib/systemd/system" "$source"/*.service
install -D -m 644 "$source/logrotate" "$root$config_path"
install -D -m 644 -t "$root/usr/share/doc/nereid" "$source"/../*.md
cp -r --no-preserve=mode "$source/../docs" "$source/../examples" "$root/usr/share/doc/nereid"
"$program" completion bash | install -D -m 644 /dev/stdin "$root/usr/share/bash-completion/completions/nereid"
"$program" completion zsh | install -D -m 644 /dev/stdin "$root/usr/share/zsh/vendor-completions/_nereid"
"$program" completion fish | install -D -m 644 /dev/stdin "$root/usr/share/fish/vendor_completions.d/nereid.fish"

# A tilde orders a pseudo-version before its release. A build without version control has no version.
version="$("$program" version | awk '{ print ($2 ~ /^v/ ? substr($2, 2) : "0.0.0-devel") }' | tr - '~')"

build_deb() {
	install -D "$source/postinst" "$root/DEBIAN/postinst"
	echo "$config_path" >"$root/DEBIAN/conffiles"
	cat >"$root/DEBIAN/control" <<CONTROL
Package: nereid
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: $maintainer
Installed-Size: $(du -sk "$root" | cut -f 1)
Suggests: logrotate
Section: admin
Priority: optional
Description: $summary
 $description
CONTROL
	dpkg-deb --root-owner-group --build "$root" "$output_directory"
}

build_rpm() {
	mv "$root/usr/share/zsh/vendor-completions" "$root/usr/share/zsh/site-functions"
	cat >"$work_directory/nereid.spec" <<SPEC
Name: nereid
Version: $version
Release: 1
Summary: $summary
Packager: $maintainer
License: Unspecified
Suggests: logrotate
AutoReqProv: no
%description
$description
%install
cp -a "$root/." %{buildroot}
%post
$(cat "$source/postinst")
%files
%config(noreplace) $config_path
%doc /usr/share/doc/nereid
$(find "$root/usr" -path '*/share/doc' -prune -o ! -type d -printf '/usr/%P\n')
SPEC
	# Without the empty __os_install_post, rpmbuild would strip the program.
	rpmbuild --quiet -bb --define "_topdir $work_directory" --define "_rpmdir $output_directory" --define '__os_install_post %{nil}' \
		--define '_build_id_links none' --define '_binary_payload w6.gzdio' \
		--define '_rpmfilename %%{NAME}-%%{VERSION}-%%{RELEASE}.%%{ARCH}.rpm' "$work_directory/nereid.spec"
}

case "$format" in
deb | rpm) mkdir -p "$output_directory" && "build_$format" ;;
*) echo "$usage" >&2 && exit 2 ;;
esac
