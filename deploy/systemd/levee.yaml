# /etc/levee/levee.yaml of member a. On the others, change the name and this member's address.
name: a
data-dir: /var/lib/levee
listen-client-urls: https://192.0.2.1:2379
listen-peer-urls: https://192.0.2.1:2380
listen-metrics-urls: http://192.0.2.1:2381
initial-cluster: a=https://192.0.2.1:2380,b=https://192.0.2.2:2380,c=https://192.0.2.3:2380
# Change this to existing once the cluster runs, so that an empty member never founds another.
initial-cluster-state: new

# Remove this if a client compacts, as kube-apiserver does.
auto-compaction-retention: 10m

client-transport-security:
  cert-file: /etc/levee/member.crt
  key-file: /etc/levee/member.key
  trusted-ca-file: /etc/levee/ca.crt
peer-transport-security:
  cert-file: /etc/levee/member.crt
  key-file: /etc/levee/member.key
  trusted-ca-file: /etc/levee/ca.crt
  # The common name of the members' certificates. Without it, a client's certificate would be valid for a peer.
  allowed-cn: [member]
