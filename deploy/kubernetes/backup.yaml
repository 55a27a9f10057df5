# Continuous backup of the cluster in statefulset.yaml. docs/kubernetes.md shows how to create the Secrets.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: levee-backup
spec:
  # An archive has one writer.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: levee-backup}
  template:
    metadata:
      labels: {app: levee-backup}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: backup
          image: registry.example/levee:latest
          env:
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: DOMAIN
              value: levee.$(NAMESPACE).svc
            # Once Auth is on, the backup needs a user with the role root.
            - name: ETCDCTL_USER
              valueFrom: {secretKeyRef: {name: levee-backup-user, key: user, optional: true}}
          envFrom:
            - secretRef: {name: levee-backup-bucket}
          args:
            - backup
            - --archive=$(ARCHIVE)
            - --endpoints=levee-0.$(DOMAIN):2379,
              levee-1.$(DOMAIN):2379,
              levee-2.$(DOMAIN):2379,
              levee-3.$(DOMAIN):2379,
              levee-4.$(DOMAIN):2379
            - --cacert=/etc/levee/client/ca.crt
            - --cert=/etc/levee/client/tls.crt
            - --key=/etc/levee/client/tls.key
            - --work-dir=/var/cache/levee-backup
            - --listen-metrics=:2382
          ports:
            - {name: metrics, containerPort: 2382}
          resources:
            requests: {cpu: 500m, memory: 512Mi, ephemeral-storage: 10Gi}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: work, mountPath: /var/cache/levee-backup}
            - {name: client-tls, mountPath: /etc/levee/client, readOnly: true}
      volumes:
        # It holds one snapshot until that is uploaded.
        - name: work
          emptyDir: {}
        - name: client-tls
          secret: {secretName: levee-backup}
