#!/bin/bash
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --requeue
#
# Slurm kills all in a job's cgroup, and that includes an agent that a worker started. So the compute nodes run
# shardline-agent@USER, and the job takes its store and token from the same file. See docs/deployment.md.
set -eu

set -a
. /etc/shardline/job.env
set +a
export SHARDLINE_REQUIRE_SERVICE=1 # fail with the reason, instead of starting an agent that dies with the job

first=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -n 1)
srun torchrun --nnodes "$SLURM_NNODES" --nproc-per-node 8 \
    --rdzv-backend c10d --rdzv-endpoint "$first:29500" --rdzv-id "$SLURM_JOB_ID" \
    examples/train.py --store "$SHARDLINE_STORE"
