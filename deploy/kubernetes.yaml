# Three nodes in the namespace "deltrie". Make an image with `image` beside this, and name it below. Then:
#
#   deltrie credentials --dir secrets --hosts '*.deltrie.deltrie.svc,deltrie-clients.deltrie.svc'
#   kubectl create namespace deltrie
#   kubectl -n deltrie create secret generic deltrie-credentials --from-file=secrets/ca.pem \
#       --from-file=secrets/node.pem --from-file=secrets/node.key --from-file=secrets/password.scram
#   kubectl -n deltrie apply -f deploy/kubernetes.yaml
#
# Once the pods run, found the cluster. Do it by hand, so that pods which lose their volumes later wait for the data:
#
#   kubectl -n deltrie port-forward deltrie-0 7402 &
#   deltrie init --at 127.0.0.1:7400 --expect 3 --credentials secrets
#
# Pods are spread over zones. Kubernetes tells a pod its zone from 1.35 on. Before that, three pods in three zones are
# safe as they are. For more, make one StatefulSet for each zone, and give each that zone's name as DELTRIE_ZONE.
#
# To grow, raise `replicas`. To shrink, first `deltrie drain` the pods with the highest numbers.
# To upgrade, change the image and set DELTRIE_UPGRADE=OLD,NEW in one update (see docs/upgrades.md).
# A rolling update restarts pods without draining them, so each pauses the cluster as a failure does. It stops at
# the first pod if the changelog says that a release needs all nodes stopped. Then delete all the pods at once.
#
# How far this is tested: it fits the schemas of Kubernetes' API, and the tests start three nodes with its environment
# and the secret's files, and call its probes. It has not been run on Kubernetes.

apiVersion: v1
kind: Service
metadata: {name: deltrie}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: deltrie}
  ports:
    - {name: peers, port: 7403}
---
apiVersion: v1
kind: Service
metadata: {name: deltrie-clients}
spec:
  selector: {app: deltrie}
  ports:
    - {name: postgres, port: 7400}
    - {name: flight, port: 7401}
    - {name: https, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: deltrie}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: deltrie}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: deltrie}
spec:
  serviceName: deltrie
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: deltrie}
  template:
    metadata:
      labels: {app: deltrie}
    spec:
      # Kubernetes' own variables for services would be taken for flags.
      enableServiceLinks: false
      securityContext: {runAsUser: 7400, fsGroup: 7400, runAsNonRoot: true}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: deltrie}
      topologySpreadConstraints:
        # Otherwise no pod would start where nodes have no zone. `system.nodes` shows where they are.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: deltrie}
      containers:
        - name: deltrie
          image: deltrie
          args: [node]
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: DELTRIE_MACHINE
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: DELTRIE_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - {name: DELTRIE_HOST, value: $(POD).deltrie.deltrie.svc}
            - name: DELTRIE_SEEDS
              value: deltrie-0.deltrie.deltrie.svc:7400,deltrie-1.deltrie.deltrie.svc:7400,deltrie-2.deltrie.deltrie.svc:7400
            - {name: DELTRIE_DIR, value: /data}
            - {name: DELTRIE_CREDENTIALS, value: /credentials}
            - {name: DELTRIE_WORKERS, value: "4"}
            - {name: DELTRIE_MEMORY, value: 15GiB}
            - {name: DELTRIE_LOG_JSON, value: "true"}
          resources:
            # No limit on CPU: every tick waits for a node that is throttled.
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 7402, path: /health}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            # The disruption budget and rolling updates take the next pod once this passes. So it waits for whole
            # copies, and then for a second success, by which time the node's vote counts again.
            httpGet: {scheme: HTTPS, port: 7402, path: /whole}
            periodSeconds: 3
            successThreshold: 2
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: deltrie-credentials, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
