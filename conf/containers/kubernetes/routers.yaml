apiVersion: v1
kind: Service
metadata: {name: evenkeel}
spec:
  selector: {app: evenkeel, role: router}
  ports: [{name: https, port: 9200}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: router}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: evenkeel, role: router}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: router}
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: evenkeel, role: router}
  template:
    metadata:
      labels: {app: evenkeel, role: router}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 35
      securityContext:
        runAsNonRoot: true
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: evenkeel, role: router}
      containers:
        - name: router
          image: evenkeel
          args:
            - router
            - --name=$(POD)
            - --config=/etc/evenkeel
            - --data=/var/lib/evenkeel/data
            # `kubectl port-forward` dials the loopback address.
            - --bind=0.0.0.0
            - --http-port=9200
            - --address=$(POD_IP):9300
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: nodes, containerPort: 9300}
            - {name: https, containerPort: 9200}
          # The service goes on sending new connections for a moment after a pod is told to stop.
          lifecycle:
            preStop: {exec: {command: [sleep, "5"]}}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /_evenkeel/live}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /_evenkeel/live}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /_evenkeel/ready}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources:
            requests: {cpu: 2, memory: 3Gi}
            limits: {memory: 3Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/evenkeel, readOnly: true}
            - {name: data, mountPath: /var/lib/evenkeel}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: settings, secret: {secretName: evenkeel, defaultMode: 288}} # 0440
        - {name: tmp, emptyDir: {}}
        - {name: data, emptyDir: {}}
