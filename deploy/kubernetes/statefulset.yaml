# Five members with mutual TLS. docs/kubernetes.md shows how to create the two Secrets.
apiVersion: v1
kind: Service
metadata:
  name: levee
spec:
  clusterIP: None
  # Members must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: levee}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
    - {name: metrics, port: 2381}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: levee
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: levee}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: levee
spec:
  serviceName: levee
  # Another number needs `etcdctl member add` or `remove`, and a matching --initial-cluster.
  replicas: 5
  # All initial members must start before the first one is ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: levee}
  template:
    metadata:
      labels: {app: levee}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: levee}
      containers:
        - name: levee
          # Build it with the Dockerfile, and push it to your registry.
          image: registry.example/levee:latest
          env:
            - name: NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: DOMAIN
              value: levee.$(NAMESPACE).svc
          args:
            - --name=$(NAME)
            - --data-dir=/var/lib/levee
            - --witness-directory=/run/levee/$(NAMESPACE)
            - --state-directory=/var/lib/levee-state/$(NAMESPACE)
            - --listen-client-urls=https://0.0.0.0:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            - --advertise-client-urls=https://$(NAME).$(DOMAIN):2379
            - --initial-advertise-peer-urls=https://$(NAME).$(DOMAIN):2380
            - --initial-cluster=levee-0=https://levee-0.$(DOMAIN):2380,
              levee-1=https://levee-1.$(DOMAIN):2380,
              levee-2=https://levee-2.$(DOMAIN):2380,
              levee-3=https://levee-3.$(DOMAIN):2380,
              levee-4=https://levee-4.$(DOMAIN):2380
            # Change this to existing once the cluster runs, so that an empty member never founds another.
            - --initial-cluster-state=new
            - --cert-file=/etc/levee/server/tls.crt
            - --key-file=/etc/levee/server/tls.key
            - --trusted-ca-file=/etc/levee/server/ca.crt
            - --peer-cert-file=/etc/levee/peer/tls.crt
            - --peer-key-file=/etc/levee/peer/tls.key
            - --peer-trusted-ca-file=/etc/levee/peer/ca.crt
            - --peer-cert-allowed-cn=levee-peer
            # DNS lags behind a new pod's address, so the common name identifies peers.
            - --peer-skip-client-san-verification
            # Remove this if a client compacts, as kube-apiserver does.
            - --auto-compaction-retention=10m
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          # The member takes the limit as its memory budget.
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          startupProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 10
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 10
            failureThreshold: 8
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            timeoutSeconds: 10
          volumeMounts:
            - {name: data, mountPath: /var/lib/levee}
            - {name: witness, mountPath: /run/levee}
            - {name: state, mountPath: /var/lib/levee-state}
            - {name: server-tls, mountPath: /etc/levee/server, readOnly: true}
            - {name: peer-tls, mountPath: /etc/levee/peer, readOnly: true}
      volumes:
        # The witness must outlive the pod, but not a reboot.
        - name: witness
          hostPath: {path: /run/levee, type: DirectoryOrCreate}
        # The cluster record must outlive a reboot and the data's volume.
        - name: state
          hostPath: {path: /var/lib/levee-state, type: DirectoryOrCreate}
        - name: server-tls
          secret: {secretName: levee-server}
        - name: peer-tls
          secret: {secretName: levee-peer}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
