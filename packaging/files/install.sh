#!/bin/sh
# Installs or upgrades windsnap from this folder, on a Linux system with systemd. Run it as root.
set -e
cd "$(dirname "$0")"
# install(1) replaces a program that is running, and sets modes that a USB stick may have lost.
find usr -type f | while read -r file; do
	case $file in usr/bin/*) mode=755 ;; *) mode=644 ;; esac
	install -D -m $mode "$file" "/$file"
done
sh ./postinst
/usr/bin/windsnap version
