#!/bin/bash
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --requeue
#SBATCH --open-mode=append
#
#     SHARDLINE_STORE=/lustre/ckpt sbatch deploy/slurm.sbatch [options of train.py]
#
# This needs no privileges. After a crash, scancel, a time limit or a requeue, each task stays until the newest snapshot
# is committed. Where the nodes run shardline-agent@USER, the job uses those, and ends at once. See docs/deployment.md.
#
# Slurm kills a job KillWait after SIGTERM, by default 30 s. If a commit takes longer, have the signal come earlier
# before the time limit, as with `sbatch --signal=TERM@660`.
#
# With a topology, Slurm tells each task its switch, and mirrors go to other switches. SHARDLINE_RACK overrides that.
set -eu

set -a
settings=/etc/shardline/job-$(id -un).env
if [ -n "${JOB_ENV:-}" ] || [ -e "$settings" ]; then . "${JOB_ENV:-$settings}"; fi
# What an agent that Slurm kills has not committed stays here for this user's next job on the node.
SHARDLINE_MEMORY_DIR=${SHARDLINE_MEMORY_DIR-/dev/shm}
# With a folder on the node's own disk, snapshots also outlive SIGKILL, an emptied /dev/shm and a reboot. The epilog must
# leave it alone, and it wears the drive.
# SHARDLINE_LOCAL_DIR=/local/$USER/shardline
TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1 # or ranks that `torchrun --max-restarts` starts again may hang
set +a

first=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -n 1)
srun shardline run -- torchrun --nnodes "$SLURM_NNODES" --nproc-per-node "${RANKS_PER_NODE:-8}" \
    --rdzv-backend c10d --rdzv-endpoint "$first:29500" --rdzv-id "$SLURM_JOB_ID" \
    -- examples/train.py --store "$SHARDLINE_STORE" "$@"
