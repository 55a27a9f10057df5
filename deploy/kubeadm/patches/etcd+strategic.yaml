# Copy this file to /etc/kubernetes/patches on every control plane node.
spec:
  containers:
    - name: etcd
      # The member takes the limit as its memory budget.
      resources:
        requests:
          memory: 2Gi
        limits:
          memory: 2Gi
      # With /readyz, the kubelet would restart a member that needs over 4 minutes to catch up.
      startupProbe:
        httpGet:
          path: /livez
      volumeMounts:
        - name: levee-witness
          mountPath: /run/levee
        - name: levee-state
          mountPath: /var/lib/levee-state
  volumes:
    # The witness must outlive the pod, but not a reboot.
    - name: levee-witness
      hostPath:
        path: /run/levee
        type: DirectoryOrCreate
    # The cluster record must outlive a reboot and the data's volume.
    - name: levee-state
      hostPath:
        path: /var/lib/levee-state
        type: DirectoryOrCreate
