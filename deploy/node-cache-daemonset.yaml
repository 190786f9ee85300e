# A shared node cache on every node of a Kubernetes cluster. See docs/guides/containers.md.
# Jobs get overlays only if their own pods set TRUNKLINE_CHECKOUT_METHOD=volatile.
#
# Set `image` to where you pushed the image from deploy/Containerfile, and first run:
#   kubectl create configmap trunkline --from-literal=url=https://CACHE:7400 --from-file=ca.pem
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: trunkline-node-cache
spec:
  selector:
    matchLabels: {app: trunkline-node-cache}
  template:
    metadata:
      labels: {app: trunkline-node-cache}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 20
      containers:
        - name: node-cache
          image: trunkline
          env:
            - name: TRUNKLINE_URL
              valueFrom:
                configMapKeyRef: {name: trunkline, key: url}
            - {name: TRUNKLINE_CA, value: /etc/trunkline/ca.pem}
            - {name: TRUNKLINE_CACHE_BYTES, value: "8589934592"}
            # Contents in memory count as this pod's, so the request below includes them.
            - {name: TRUNKLINE_CACHE_MEMORY_BYTES, value: "2147483648"}
          # It mounts overlays in other pods, which the default security profiles forbid.
          securityContext: {privileged: true}
          resources:
            requests: {cpu: 500m, memory: 3Gi}
          readinessProbe:
            exec:
              command: [sh, -c, "trunkline daemon status --daemon /run/trunkline/socket --json | grep -q '\"running\":true'"]
          volumeMounts:
            - {name: socket, mountPath: /run/trunkline}
            - {name: cache, mountPath: /var/cache/trunkline}
            - {name: settings, mountPath: /etc/trunkline, readOnly: true}
      volumes:
        - name: socket
          hostPath: {path: /run/trunkline, type: DirectoryOrCreate}
        # It must be on a local disk: the kernel takes no image from a container's own file system.
        - name: cache
          hostPath: {path: /var/cache/trunkline, type: DirectoryOrCreate}
        - name: settings
          configMap: {name: trunkline}
