#!/usr/bin/env bash
# Boots the guest under software emulation, without a network device, and runs the tests of this directory on a release archive.
# Usage: run-tests.sh IMAGE_DIRECTORY ARCHIVE [TEST_FLAG...]
# It needs Debian's package qemu-system-x86. The guest's writes go to $TMPDIR, and are discarded.
set -euo pipefail

image_directory=${1:?IMAGE_DIRECTORY is required} archive=${2:?ARCHIVE is required}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

mkdir -p "$work_directory/tests/release"
tar -xzf "$archive" -C "$work_directory/tests/release" --strip-components 1
CGO_ENABLED=0 GOOS=linux GOARCH=amd64 go test -C "$(dirname "$0")" -tags guest -c -o "$work_directory/tests/guest.test"
printf 'cd release && ../guest.test -test.v -test.timeout 55m %s\necho "exit status: $?"\n' "$(printf '%q ' -test.count=1 "${@:3}")" > "$work_directory/tests/run.sh"
tar -cf "$work_directory/tests.tar" -C "$work_directory/tests" .

# The emulation of fast string instructions and of five-level paging is slow.
timeout --foreground 1h qemu-system-x86_64 -accel tcg,thread=multi -cpu max,-erms,-fsrm,-la57 -smp 3 -m 4096 \
  -nic none -display none -monitor none -no-reboot \
  -kernel "$image_directory/vmlinuz" -initrd "$image_directory/initrd.img" \
  -append 'root=/dev/vda rw console=ttyS0 mitigations=off panic=1 levee_guest_test=1' \
  -drive "file=$image_directory/root.img,format=raw,if=virtio,snapshot=on,discard=unmap,detect-zeroes=unmap" \
  -drive "file=$work_directory/tests.tar,format=raw,if=virtio,readonly=on" \
  -serial "file:$work_directory/console.log" -serial stdio < /dev/null | tee "$work_directory/tests.log"

if ! grep -q '^exit status: ' "$work_directory/tests.log"; then
  echo "The tests have not ended. The guest's console:"
  tail -n 40 "$work_directory/console.log"
fi
grep '^--- ' "$work_directory/tests.log"
grep -q '^exit status: 0' "$work_directory/tests.log"
