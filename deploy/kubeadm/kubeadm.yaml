# kubeadm init --config kubeadm.yaml
apiVersion: kubeadm.k8s.io/v1beta4
kind: InitConfiguration
localAPIEndpoint:
  advertiseAddress: 192.0.2.1
patches:
  directory: /etc/kubernetes/patches
---
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
kubernetesVersion: v1.34.3
controlPlaneEndpoint: control-plane.example:6443
etcd:
  local:
    # kubeadm runs REPOSITORY/etcd:TAG, and reads the tag as etcd's version.
    imageRepository: registry.example/levee
    imageTag: 3.7.4-levee.0.6.0
    extraArgs:
      - name: witness-directory
        value: /run/levee
      - name: state-directory
        value: /var/lib/levee-state
      # The names of all control plane nodes, including those that will join. kubeadm signs the certificates
      # of clients and peers with one authority, so without this a client's would be valid for a peer.
      - name: peer-cert-allowed-cn
        value: a,b,c
