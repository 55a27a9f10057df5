// Package version holds the versions that Levee reports.
package version

const (
	// Levee is this product's own version.
	Levee = "0.6.0"
	// EtcdServer is the etcd release whose API Levee implements. kube-apiserver and
	// kubeadm enable features by this number, so the API reports it instead of Levee.
	EtcdServer = "3.7.4"
	// EtcdCluster is the cluster and storage version that belongs to EtcdServer.
	EtcdCluster = "3.7.0"
)
