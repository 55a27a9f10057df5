// Package apiserver tests the kube-apiserver binary that $KUBE_APISERVER names
// on three Levee members, which are started as kubeadm starts etcd.
package apiserver
