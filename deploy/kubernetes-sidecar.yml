# A job whose agents are sidecars. It needs Kubernetes 1.29 or later, and no privileges. Kubernetes stops a sidecar only
# after the trainer, however that has ended, and the agent then stays until the newest snapshot is committed.
#
#     kubectl create secret generic shardline-job --from-env-file job.env
#
# job.env has SHARDLINE_STORE, the bucket's variables or SHARDLINE_TOKEN, and a random SHARDLINE_AGENT_TOKEN.
# To outlive a kill with no notice too, mount a folder of the node's own disk that belongs to the user in the agent's
# container, and name it in SHARDLINE_LOCAL_DIR. Only a node's administrator can provide that.
# Keep `shardline run` as the trainer's first process. The kernel drops SIGTERM for a first process that has no handler,
# such as a shell or `deepspeed`, and the sidecar would then get no time. Without a sidecar, leave SHARDLINE_REQUIRE_SERVICE out.
apiVersion: v1
kind: Service
metadata:
  name: train
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {batch.kubernetes.io/job-name: train}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 4
  parallelism: 4
  backoffLimit: 100
  podReplacementPolicy: Failed # a pod's successor has its name, so it waits until the agent has gone
  template:
    spec:
      subdomain: train
      restartPolicy: Never
      terminationGracePeriodSeconds: 630 # on SIGTERM the agent waits up to 600 s for the newest snapshot to commit
      securityContext: {runAsNonRoot: true, runAsUser: 1000, seccompProfile: {type: RuntimeDefault}}
      volumes:
        - {name: memory, emptyDir: {medium: Memory}} # snapshots outlive a restart of the agent here
      initContainers:
        - name: agent
          restartPolicy: Always # this makes it a sidecar
          image: registry.example.com/trainer:1
          command: [shardline, agent, --stay]
          envFrom:
            - secretRef: {name: shardline-job}
          volumeMounts: # give both containers the store's volume too, if that is a folder
            - {name: memory, mountPath: /dev/shm}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          resources:
            # The mirror takes three times a host's share of the state, here 19.5 GB, and a restore up to 4.5 GiB.
            # Set no limit on memory: the agent holds another host's snapshots. See "Memory" in docs/deployment.md.
            requests: {cpu: "2", memory: 60Gi}
      containers:
        - name: trainer
          image: registry.example.com/trainer:1
          command: [shardline, run, --, torchrun, --nnodes=4, --nproc-per-node=8, --rdzv-backend=c10d]
          args: ["--rdzv-endpoint=train-0.train:29500", examples/train.py, "--store=$(SHARDLINE_STORE)"]
          envFrom:
            - secretRef: {name: shardline-job}
          env:
            - {name: SHARDLINE_REQUIRE_SERVICE, value: "1"} # wait for the sidecar, and start no other agent
          volumeMounts:
            - {name: memory, mountPath: /dev/shm}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          resources:
            limits: {nvidia.com/gpu: 8}
