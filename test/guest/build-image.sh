#!/usr/bin/env bash
# Builds a Debian 13 guest for run-tests.sh. It has systemd, cgroup v2 and transparent huge pages, as Debian ships them.
# Usage: build-image.sh IMAGE_DIRECTORY
# It needs root, and Debian's packages debootstrap and e2fsprogs.
set -euo pipefail

image_directory=${1:?IMAGE_DIRECTORY is required}
work_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$work_directory"' EXIT
root_directory=$work_directory/root

debootstrap --variant=minbase --include=systemd,systemd-sysv,udev,dbus,kmod,openssl,linux-image-cloud-amd64 trixie "$root_directory"

# The second disk is a tar archive with run.sh, whose output goes to the second serial port.
cat > "$root_directory/etc/systemd/system/tests.service" <<'UNIT'
[Unit]
Description=Tests from the second disk
After=basic.target
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate

[Service]
ExecStart=/bin/sh -c 'mkdir /tests && cd /tests && tar -xf /dev/vdb && exec bash run.sh'
StandardOutput=tty
TTYPath=/dev/ttyS1
Environment=HOME=/root
LimitNOFILE=524288

[Install]
WantedBy=multi-user.target
UNIT
chroot "$root_directory" systemctl enable tests.service
chroot "$root_directory" systemctl mask serial-getty@ttyS0.service apt-daily.timer apt-daily-upgrade.timer
echo '/dev/vda / ext4 defaults,discard 0 0' > "$root_directory/etc/fstab"

mkdir -p "$image_directory"
mv "$root_directory"/boot/vmlinuz-* "$image_directory/vmlinuz"
mv "$root_directory"/boot/initrd.img-* "$image_directory/initrd.img"
rm -rf "$root_directory"/var/cache/apt/archives/*.deb "$root_directory"/usr/share/{doc,man,locale}
mke2fs -q -F -t ext4 -E lazy_itable_init=0 -d "$root_directory" "$image_directory/incomplete.img" 12G
mv "$image_directory/incomplete.img" "$image_directory/root.img"
