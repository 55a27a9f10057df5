#!/bin/bash
# Regenerates the files in this directory with the etcd and etcdctl on PATH (3.7.4 last time).
# Usage: generate.sh CLIENT_PORT PEER_PORT, two free ports.
set -euo pipefail
cd "$(dirname "$0")"
work_directory=$(mktemp -d)
export ETCDCTL_ENDPOINTS="http://127.0.0.1:$1"
etcd --data-dir "$work_directory/data" --log-level error --listen-peer-urls "http://127.0.0.1:$2" \
  --listen-client-urls "$ETCDCTL_ENDPOINTS" --advertise-client-urls "$ETCDCTL_ENDPOINTS" &
trap 'kill $!; wait; rm -r "$work_directory"' EXIT
save_snapshot() { etcdctl snapshot save "$work_directory/$1" && gzip -9n <"$work_directory/$1" >"$1.gz"; }
grant_lease() { etcdctl lease grant "$1" | cut -d' ' -f2; }

etcdctl endpoint health
save_snapshot etcd-empty.db
lease=$(grant_lease 3600)
revoked_lease=$(grant_lease 600)
grant_lease 7200
etcdctl put old/overwritten first
etcdctl put old/overwritten second
etcdctl put old/deleted value
etcdctl del old/deleted
etcdctl put old/empty ""
etcdctl put old/leased value --lease "$lease"
etcdctl put old/detached value --lease "$lease"
printf "%040000d" 1 | etcdctl put old/large
printf '\nput txn/a 1\nput txn/b 2\nput txn/c 3\n\n\n' | etcdctl txn
printf '\nput txn/a 4\ndel txn/b\n\n\n' | etcdctl txn # Revision 11.
etcdctl put old/overwritten third
etcdctl put old/detached ""
etcdctl put $'binary/\xff\x01' $'\xfe\x02'
etcdctl put revoked value --lease "$revoked_lease"
etcdctl lease revoke "$revoked_lease"
etcdctl del txn/ --prefix
etcdctl put txn/a recreated --lease "$lease"
etcdctl del old/empty # Revision 19.
etcdctl compact 11 --physical
save_snapshot etcd.db
for revision in $(seq 11 19); do etcdctl get "" --prefix --rev "$revision" -w json; done | gzip -9n >etcd-ranges.json.gz
{ timeout 2 etcdctl watch "" --prefix --rev 11 --prev-kv -w json || true; } | gzip -9n >etcd-events.json.gz

etcdctl user add root:password
etcdctl auth enable
ETCDCTL_USER=root:password save_snapshot etcd-auth.db
