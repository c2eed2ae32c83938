# Agents that outlive the trainers' pods. This needs privileges, and kubernetes-sidecar.yml does not.
# Use an image with the trainers' release of Shardline, and first:
#
#     kubectl create secret generic shardline-job --from-env-file job.env
#
# A trainer's pod needs the four settings marked "same" too, or it starts an agent of its own, which dies with it.
# Give the trainers SHARDLINE_REQUIRE_SERVICE=1, so that they fail with the reason instead.
# So that mirrors go to other racks, give each trainer its node's rack in SHARDLINE_RACK, or pass `rack=`.
# For certificates of your own, mount them where SHARDLINE_TLS says, in both.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: shardline-agent
value: 1000000000 # the most that a user may give. Keep the trainers' below it.
description: An agent holds snapshots in memory, so it must be preempted or evicted only after the trainers.
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: shardline-agent
spec:
  selector:
    matchLabels: {app: shardline-agent}
  updateStrategy:
    type: OnDelete # a host takes no snapshots while its agent is being replaced
  template:
    metadata:
      labels: {app: shardline-agent}
    spec:
      priorityClassName: shardline-agent
      hostNetwork: true # same: it gives both the network namespace and the host name
      dnsPolicy: ClusterFirstWithHostNet # same
      terminationGracePeriodSeconds: 630 # on SIGTERM the agent waits up to 600 s for the newest snapshot to commit
      securityContext:
        runAsUser: 1000 # same
      tolerations:
        - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
      volumes: # the trainers need neither
        - {name: memory, hostPath: {path: /dev/shm, type: Directory}} # it must hold six times a host's share
        - {name: spill, hostPath: {path: /var/tmp, type: Directory}}
      containers:
        - name: agent
          image: registry.example.com/trainer:1
          command: [shardline, agent, --stay]
          envFrom: # same
            - secretRef: {name: shardline-job}
          env:
            - {name: SHARDLINE_MEMORY_DIR, value: /memory} # snapshots outlive this pod
            - {name: SHARDLINE_SPILL_DIR, value: /spill}
          volumeMounts:
            - {name: memory, mountPath: /memory}
            - {name: spill, mountPath: /spill}
          resources:
            # The mirror takes three times a host's share of the state, here 19.5 GB, and a restore up to 4.5 GiB.
            # Set no limit on memory: the agent holds another host's snapshots. See "Memory" in docs/deployment.md.
            requests: {cpu: "2", memory: 60Gi}
