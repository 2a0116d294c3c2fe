# A set for each zone. They differ only in their names, zone labels and node selectors.
apiVersion: v1
kind: Service
metadata: {name: server}
spec:
  clusterIP: None
  # Nodes must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {app: evenkeel, role: server}
  ports: [{name: nodes, port: 9300}, {name: https, port: 9400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: server}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: evenkeel, role: server}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: server-a}
spec:
  serviceName: server
  replicas: 2
  podManagementPolicy: Parallel
  # A rolling update heeds no disruption budget, so the three zones would stop all copies at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: evenkeel, role: server, zone: a}
  template:
    metadata:
      labels: {app: evenkeel, role: server, zone: a}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {topology.kubernetes.io/zone: zone-a}
      containers:
        - name: server
          image: evenkeel
          args:
            - server
            - --name=$(POD)
            - --config=/etc/evenkeel
            - --data=/var/lib/evenkeel/data
            - --bind=$(POD_IP)
            - --metrics-port=9400
            - --address=$(POD).server:9300
            - --machine=$(NODE)
            - --zone=$(ZONE)
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # Java goes by a CPU limit and not a request, so it would count all of the node's cores.
            - {name: EVENKEEL_JAVA_OPTS, value: -Devenkeel.cores=2}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}}
          ports:
            - {name: nodes, containerPort: 9300}
            - {name: https, containerPort: 9400}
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
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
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
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: server-b}
spec:
  serviceName: server
  replicas: 2
  podManagementPolicy: Parallel
  # A rolling update heeds no disruption budget, so the three zones would stop all copies at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: evenkeel, role: server, zone: b}
  template:
    metadata:
      labels: {app: evenkeel, role: server, zone: b}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {topology.kubernetes.io/zone: zone-b}
      containers:
        - name: server
          image: evenkeel
          args:
            - server
            - --name=$(POD)
            - --config=/etc/evenkeel
            - --data=/var/lib/evenkeel/data
            - --bind=$(POD_IP)
            - --metrics-port=9400
            - --address=$(POD).server:9300
            - --machine=$(NODE)
            - --zone=$(ZONE)
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # Java goes by a CPU limit and not a request, so it would count all of the node's cores.
            - {name: EVENKEEL_JAVA_OPTS, value: -Devenkeel.cores=2}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}}
          ports:
            - {name: nodes, containerPort: 9300}
            - {name: https, containerPort: 9400}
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
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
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
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: server-c}
spec:
  serviceName: server
  replicas: 2
  podManagementPolicy: Parallel
  # A rolling update heeds no disruption budget, so the three zones would stop all copies at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: evenkeel, role: server, zone: c}
  template:
    metadata:
      labels: {app: evenkeel, role: server, zone: c}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {topology.kubernetes.io/zone: zone-c}
      containers:
        - name: server
          image: evenkeel
          args:
            - server
            - --name=$(POD)
            - --config=/etc/evenkeel
            - --data=/var/lib/evenkeel/data
            - --bind=$(POD_IP)
            - --metrics-port=9400
            - --address=$(POD).server:9300
            - --machine=$(NODE)
            - --zone=$(ZONE)
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # Java goes by a CPU limit and not a request, so it would count all of the node's cores.
            - {name: EVENKEEL_JAVA_OPTS, value: -Devenkeel.cores=2}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}}
          ports:
            - {name: nodes, containerPort: 9300}
            - {name: https, containerPort: 9400}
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
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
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
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
