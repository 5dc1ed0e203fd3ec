# Expects the Secret hotshard-config, with the files of 'init --shared-config'. See docs/operate/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: hotshard
spec:
  clusterIP: None
  # No node is ready before it has reached its peers.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: hotshard
  ports:
    - { name: binary, port: 7400 }
    - { name: https, port: 7401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: hotshard
spec:
  # Any two nodes can hold the majority of a shard.
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: hotshard
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: hotshard
spec:
  serviceName: hotshard
  replicas: 3
  # All pods start together.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods ignores the disruption budget, and can stop two at once. Evict the pods instead.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels:
      app.kubernetes.io/name: hotshard
  template:
    metadata:
      labels:
        app.kubernetes.io/name: hotshard
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: hotshard
      containers:
        - name: hotshard
          image: hotshard:${project.version}
          args: [server, --config, /etc/hotshard, --node-id, $(NODE_ID), --data-directory, /var/lib/hotshard]
          env:
            # Without a CPU limit, the JVM would size its threads for the whole machine. Keep this equal to the request.
            - { name: HOTSHARD_SERVER_OPTS, value: -XX:ActiveProcessorCount=2 }
            - name: NODE_ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          ports:
            - { name: binary, containerPort: 7400 }
            - { name: https, containerPort: 7401 }
          # The default rowMemoryBytes follows the memory limit. A CPU limit would pause a busy leader.
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          # A node opens no port while it waits for the first start.
          startupProbe:
            httpGet: { path: /health/live, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /health/live, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /health/ready, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            # Load balancers remove the pod before it gets SIGTERM.
            preStop:
              exec: { command: [sleep, "5"] }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/hotshard, readOnly: true }
            - { name: data, mountPath: /var/lib/hotshard }
      volumes:
        - name: config
          secret: { secretName: hotshard-config, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 32Gi }
