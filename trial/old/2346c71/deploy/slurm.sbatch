#!/bin/bash
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --requeue
#SBATCH --open-mode=append
#
#     sbatch deploy/slurm.sbatch [options of train.py]
#
# After scancel, a time limit or a requeue, the agents commit the newest snapshot. The trainer needs no code for that,
# but the agents must live long enough, and Slurm kills all that is in a job's cgroup. See docs/deployment.md.
#
#   AGENTS=service  The compute nodes run shardline-agent@USER, outside of any job. This is the default, and the best.
#   AGENTS=job      Each task keeps an agent up, and waits for it. Slurm's KillWait must then outlast a commit.
set -eu

set -a
. "${JOB_ENV:-/etc/shardline/job-$(id -un).env}"
SHARDLINE_REQUIRE_SERVICE=1 # fail with the reason, instead of starting an agent that nobody waits for
AGENTS=${AGENTS:-service}
set +a

# The agent may die. It also exits at once while another job of this user on the node has one, which goes with that job.
keep_agent() {
    trap 'trap "" TERM; kill $(jobs -pr) 2>/dev/null; wait; exit' TERM
    while :; do
        shardline agent --stay &
        wait $!
        sleep 3 &
        wait $!
    done
}

with_agent() {
    [ "$AGENTS" = job ] || exec "$@"
    keep_agent &
    "$@" &
    local trainer=$! status=0
    # Slurm sends SIGTERM to this shell alone, and kills all else as soon as it exits. So pass the signal on, and wait.
    trap : TERM
    wait "$trainer" || status=$?
    trap '' TERM
    kill $(jobs -pr) # the agent commits the newest snapshot before it exits
    wait
    return "$status"
}
export -f keep_agent with_agent

first=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -n 1)
srun bash -c 'with_agent "$@"' task torchrun --nnodes "$SLURM_NNODES" --nproc-per-node "${RANKS_PER_NODE:-8}" \
    --rdzv-backend c10d --rdzv-endpoint "$first:29500" --rdzv-id "$SLURM_JOB_ID" \
    -- examples/train.py --store "$SHARDLINE_STORE" "$@"
