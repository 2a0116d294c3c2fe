apiVersion: v1
kind: Service
metadata: {name: coordinator}
spec:
  clusterIP: None
  # Nodes must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {app: evenkeel, role: coordinator}
  ports: [{name: nodes, port: 9300}, {name: https, port: 9400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinator}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: evenkeel, role: coordinator}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: coordinator}
---
# A coordinator deletes its ticket before it founds the cluster. It needs the API for nothing else.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: delete-tickets}
rules:
  - {apiGroups: [""], resources: [secrets], resourceNames: [evenkeel-tickets], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: delete-tickets}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: delete-tickets}
subjects: [{kind: ServiceAccount, name: coordinator}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: coordinator}
spec:
  serviceName: coordinator
  replicas: 3
  podManagementPolicy: Parallel # None is ready until it has heard from the others.
  selector:
    matchLabels: {app: evenkeel, role: coordinator}
  template:
    metadata:
      labels: {app: evenkeel, role: coordinator}
    spec:
      serviceAccountName: coordinator
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: evenkeel, role: coordinator}
      containers:
        - name: coordinator
          image: evenkeel
          args:
            - coordinator
            - --name=$(POD)
            - --config=/etc/evenkeel
            - --data=/var/lib/evenkeel/data
            - --bind=$(POD_IP)
            - --metrics-port=9400
            - --tickets=/etc/evenkeel-tickets
            - --tickets-secret=https://$(KUBERNETES_SERVICE_HOST):$(KUBERNETES_SERVICE_PORT)/api/v1/namespaces/$(NAMESPACE)/secrets/evenkeel-tickets
            - --service-account=/var/run/secrets/kubernetes.io/serviceaccount
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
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
            requests: {cpu: 250m, memory: 1536Mi}
            limits: {memory: 1536Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/evenkeel, readOnly: true}
            - {name: data, mountPath: /var/lib/evenkeel}
            - {name: tmp, mountPath: /tmp}
            - {name: tickets, mountPath: /etc/evenkeel-tickets, readOnly: true}
      volumes:
        - {name: settings, secret: {secretName: evenkeel, defaultMode: 288}} # 0440
        - {name: tmp, emptyDir: {}}
        - {name: tickets, secret: {secretName: evenkeel-tickets, optional: true}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 2Gi}
