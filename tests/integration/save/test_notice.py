"""SIGTERM to a worker, and `shardline run`. A scheduler would kill the agent as soon as the process has exited."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest
from commands import serving
from harness import PATIENCE, eventually
from history.isolation import is_possible
from hosted import Hosted
from open_bugs import demand, open_bug
from proxy import PUT, before_nodes, holding

from shardline import Checkpointer
from shardline.limits import NOTICE_SECONDS

SUPPORT = Path(__file__).parents[2] / "support"
RUN = [sys.executable, "-m", "shardline", "run", "--"]
TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
TORCHRUN += ["--max-restarts=3", "--no-python"]
AS_FIRST_PROCESS = ["unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc"]
KILLED = -signal.SIGTERM
A_WHILE = 1.0
"""A process that nothing holds is gone sooner."""
AT_ONCE = NOTICE_SECONDS - 5
"""One that is gone by then has not been held, since its commit is held up."""
SLOW_AGENT = """
import pathlib, sys, time
if "agent" in sys.orig_argv:
    pathlib.Path(__file__).with_name("starting").touch()
    time.sleep(3)
"""
SHORT_NOTICE = 3
SHORTENING = f"import shardline.limits; shardline.limits.NOTICE_SECONDS = {SHORT_NOTICE}"
LAUNCHERS = {
    "passes nothing on": "import subprocess, sys; subprocess.run(sys.argv[1:])",
    "kills its ranks": "import signal, subprocess, sys; rank = subprocess.Popen(sys.argv[1:]); "
    "signal.signal(signal.SIGTERM, lambda *_: rank.kill()); rank.wait()",
}
"""On one node `deepspeed` does the first. Open MPI's `mpirun` does the second, a second after SIGTERM."""


@contextlib.contextmanager
def job(store, hosts="a", how="waits", before=(), **env):
    """Yield a worker for each letter, once they have held step 3."""
    with contextlib.ExitStack() as stack:
        workers = []
        for rank, host in enumerate(hosts):
            words = [
                sys.executable,
                SUPPORT / "noticed_worker.py",
                store.store,
                rank,
                len(hosts),
                store.host(host),
                how,
            ]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
            workers.append(subprocess.Popen([*before, *map(str, words)], env=os.environ | env, **pipes))
            stack.enter_context(workers[-1])
            stack.callback(workers[-1].kill)
        for worker in workers:
            assert worker.stdout.readline() == "ready\n", worker.stderr.read()
        yield workers


def tell_to_exit(worker, code):
    print(code, file=worker.stdin, flush=True)


def assert_alive_for_a_while(*workers):
    time.sleep(A_WHILE)
    assert [each.poll() for each in workers] == [None] * len(workers)


def only_child(process):
    return int(subprocess.check_output(["pgrep", "-o", "-P", str(process.pid)]))


def children(process):
    return [each.pid for each in psutil.Process(process.pid).children()]


@pytest.fixture
def uploads_held(cluster):
    with contextlib.ExitStack() as stack:
        stack.enter_context(holding(before_nodes(cluster), PUT))
        yield stack


@pytest.mark.parametrize("how", ["waits", "has the GIL", "handler for a while", "signals a thread"])
def test_a_worker_dies_of_sigterm_once_its_snapshot_is_committed(cluster, uploads_held, how):
    with job(cluster, how=how) as (worker,):
        if how != "signals a thread":
            worker.terminate()
        eventually(lambda: cluster.status().saves, AT_ONCE)  # a job that hangs gets its commit after 30 s
        if how != "has the GIL":
            tell_to_exit(worker, 7)  # The program has stopped, so it never reads this.
        assert_alive_for_a_while(worker)
        worker.terminate()  # Slurm and torchrun may both send it.
        assert_alive_for_a_while(worker)
        uploads_held.close()
        assert worker.wait(PATIENCE) == KILLED
        cluster.stop_agents()
    cluster.assert_restores("run", 3)


def test_a_worker_whose_commit_takes_too_long_dies_and_says_so(cluster, uploads_held):
    with job(cluster, OPTIONS=f'{{"save_deadline": {NOTICE_SECONDS}}}') as (worker,):
        began = time.monotonic()
        worker.terminate()
        assert worker.wait(PATIENCE) == KILLED
        assert time.monotonic() - began > NOTICE_SECONDS - 1
        assert "shardline run" in worker.stderr.read()


@pytest.fixture
def short_notice(tmp_path):
    """The variables with which a job waits only `SHORT_NOTICE` while no commit is under way."""
    (tmp_path / "sitecustomize.py").write_text(SHORTENING)
    return {"PYTHONPATH": os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))}


@pytest.mark.parametrize(("how", "before"), [("waits", []), ("handler exits", []), ("waits", TORCHRUN)])
def test_an_exit_waits_for_as_long_as_its_commit_is_under_way(cluster, uploads_held, short_notice, how, before):
    with job(cluster, how=how, before=before, **short_notice) as (process,):
        process.terminate()
        eventually(lambda: cluster.status().saves, AT_ONCE)
        time.sleep(2 * SHORT_NOTICE)
        assert process.poll() is None
        uploads_held.close()
        process.wait(PATIENCE)
        assert cluster.steps("run") == [3]


@pytest.mark.parametrize("how", ["waits", "handler exits"])
def test_an_exit_waits_only_a_while_for_a_store_that_is_out(cluster, short_notice, how):
    coordinators = (each.name for each in cluster.processes("coordinator"))
    with job(cluster, how=how, **short_notice) as (worker,), cluster.frozen(*coordinators):
        worker.terminate()
        assert worker.wait(AT_ONCE) in (KILLED, 7)
        assert "shardline run" in worker.stderr.read()


@pytest.mark.parametrize("how", ["native handler", "handler goes on", "chained handlers", "late handler"])
def test_a_program_that_goes_on_after_the_signal_gets_its_commit_and_can_restore(hosted_folder, how):
    with job(hosted_folder, how=how) as (worker,):
        worker.terminate()
        eventually(lambda: hosted_folder.steps("run") == [3], AT_ONCE)  # a job that hangs gets that after 30 s
        assert how == "native handler" or worker.stdout.readline() == "handled\n"
        print("restore", file=worker.stdin, flush=True)
        assert worker.stdout.readline() == "3 3\n"
        tell_to_exit(worker, 0)
        assert (worker.wait(PATIENCE), worker.stdout.read()) == (0, "")


def test_a_program_under_run_can_restore_after_the_signal(hosted_folder):
    with job(hosted_folder, how="handler goes on", before=RUN) as (run,):
        run.terminate()
        eventually(lambda: hosted_folder.steps("run") == [3], AT_ONCE)
        print("restore", file=run.stdin, flush=True)
        assert [run.stdout.readline() for _ in range(2)] == ["handled\n", "3 3\n"]
        tell_to_exit(run, 0)
        assert run.wait(PATIENCE) == 0


def test_a_program_that_fails_after_a_library_has_taken_the_signal_waits_for_the_commit(cluster, uploads_held):
    with job(cluster, how="native handler") as (worker,):
        worker.terminate()
        eventually(lambda: cluster.status().saves, AT_ONCE)
        tell_to_exit(worker, 7)
        assert_alive_for_a_while(worker)
        uploads_held.close()
        assert worker.wait(PATIENCE) == 7
        assert cluster.steps("run") == [3]


def test_a_forked_child_dies_at_once_and_its_parent_goes_on(cluster, uploads_held):
    began = time.monotonic()
    with job(cluster, how="forks"):
        assert time.monotonic() - began < NOTICE_SECONDS


@pytest.mark.parametrize("how", ["handler before", "handler after", "ignores"])
def test_what_the_program_does_with_the_signal_is_left_alone(cluster, uploads_held, how):
    with job(cluster, how=how) as (worker,):
        worker.terminate()
        if how == "ignores":
            tell_to_exit(worker, 7)
        assert worker.wait(AT_ONCE) == 7


def test_a_worker_of_a_service_agent_dies_at_once(cluster, uploads_held):
    with serving(cluster, "agent", "--stay", "--host", "a"), job(cluster, SHARDLINE_REQUIRE_SERVICE="1") as (worker,):
        worker.terminate()
        assert worker.wait(AT_ONCE) == KILLED


def test_the_first_process_of_a_container_leaves_the_notice_to_its_sidecar(cluster):
    if not is_possible():
        pytest.skip("It needs namespaces.")
    sidecar = serving(cluster, "agent", "--stay", "--host", "a")
    with sidecar, job(cluster, before=AS_FIRST_PROCESS, SHARDLINE_REQUIRE_SERVICE="1") as (container,):
        os.kill(only_child(container), signal.SIGTERM)
        assert container.wait(AT_ONCE) == 128 + signal.SIGTERM
        eventually(lambda: cluster.steps("run") == [3])


def test_a_program_whose_handler_exits_with_an_error_waits_for_the_commit(cluster, uploads_held):
    with job(cluster, how="handler exits") as (worker,):
        worker.terminate()
        eventually(lambda: cluster.status().saves, AT_ONCE)
        assert_alive_for_a_while(worker)
        worker.terminate()
        assert_alive_for_a_while(worker)
        uploads_held.close()
        assert worker.wait(AT_ONCE) == 7
        assert cluster.steps("run") == [3]


@pytest.mark.parametrize("hosts", ["aa", "ab"])
def test_after_a_crash_a_worker_is_held_too(cluster, uploads_held, hosts):
    with job(cluster, hosts) as (crashing, other):
        crashing.kill()
        crashing.wait()
        eventually(lambda: cluster.status().saves)
        other.terminate()
        assert_alive_for_a_while(other)
        uploads_held.close()
        assert other.wait(AT_ONCE) == KILLED


@pytest.mark.parametrize("how", ["waits", "handler after", "crashes first"])
def test_torchrun_lets_its_workers_go_at_once_and_waits_for_the_commit_itself(cluster, uploads_held, how):
    with job(cluster, how=how, before=TORCHRUN) as (torchrun,):
        worker = only_child(torchrun)
        if how == "crashes first":  # The worker that replaces it gets no further than its start.
            os.kill(worker, signal.SIGKILL)
            eventually(lambda: set(children(torchrun)) - {worker}, AT_ONCE)
        torchrun.terminate()
        eventually(lambda: not children(torchrun), AT_ONCE)
        time.sleep(3)  # torchrun is slow to exit anyway
        torchrun.terminate()
        assert_alive_for_a_while(torchrun)
        uploads_held.close()
        torchrun.wait(AT_ONCE)
        assert cluster.steps("run") == [3]


def test_a_crash_that_follows_the_notice_lets_no_worker_go(cluster, uploads_held):
    with job(cluster, "abb") as (early, crashing, late):
        early.terminate()
        eventually(lambda: cluster.status().saves)
        crashing.kill()
        assert_alive_for_a_while(early)
        late.terminate()
        assert_alive_for_a_while(early, late)
        uploads_held.close()
        assert [early.wait(PATIENCE), late.wait(PATIENCE)] == [KILLED] * 2


@pytest.mark.parametrize("signalled", ["all", "the first host", "the second host", "all and the agents"])
def test_a_restart_on_other_hosts_finds_the_newest_step_and_waits_for_nobody(place, tmp_path, signalled):
    with Hosted(place, tmp_path / "logs") as store, job(store, "aabb") as workers:
        chosen = {"the first host": workers[:2], "the second host": workers[2:]}.get(signalled, workers)
        for agent in [store.agent(host) for host in "ab" if "agents" in signalled]:
            os.kill(agent, signal.SIGTERM)
        for worker in chosen:
            worker.terminate()
        assert [each.wait(PATIENCE) for each in chosen] == [KILLED] * len(chosen)
        assert not any("shardline run" in each.stderr.read() for each in chosen)
        for worker in workers:
            worker.kill()
        store.stop_agents()
        assert store.steps("run") == [3]
        assert not any(each.may_have_a_snapshot for each in store.entry("run").run.launches)
        store.assert_restores("run", 3)


@pytest.mark.parametrize(("how", "status"), [("crashes", 3), ("waits", KILLED), ("handler after", 7)])
def test_run_outlives_its_command_until_the_commit(cluster, uploads_held, how, status):
    with job(cluster, how=how, before=RUN) as (run,):
        worker = only_child(run)
        tell_to_exit(run, 3) if how == "crashes" else run.terminate()
        eventually(lambda: not Path(f"/proc/{worker}").exists(), AT_ONCE)
        run.terminate()
        assert_alive_for_a_while(run)
        uploads_held.close()
        assert run.wait(PATIENCE) == status
        assert cluster.steps("run") == [3]
        assert "may not be committed" not in run.stderr.read()


def test_run_waits_for_an_agent_that_an_earlier_program_has_started(cluster, uploads_held):
    with Checkpointer(cluster.store, "earlier", rank=0, world_size=1, launch="first", host=cluster.host("a")):
        pass
    with job(cluster, before=RUN) as (run,):
        tell_to_exit(run, 3)
        assert_alive_for_a_while(run)
        uploads_held.close()
        assert run.wait(PATIENCE) == 3
        assert cluster.steps("run") == [3]


def test_run_waits_for_another_program_s_agent_that_was_still_starting(cluster, uploads_held, tmp_path):
    """The kernel then names that program as the other end of the worker's socket."""
    (tmp_path / "sitecustomize.py").write_text(SLOW_AGENT)
    reader = f"import shardline; shardline.Checkpointer({cluster.store!r}, 'other', rank=0, world_size=1, launch='a', "
    reader += f"host={cluster.host('a')!r}).restore({{}}); import sys; sys.stdin.read()"
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    with subprocess.Popen([sys.executable, "-c", reader], env=environment, stdin=subprocess.PIPE):
        eventually((tmp_path / "starting").exists)
        with job(cluster, before=RUN) as (run,):
            tell_to_exit(run, 3)
            assert_alive_for_a_while(run)
            uploads_held.close()
            assert run.wait(PATIENCE) == 3
            assert cluster.steps("run") == [3]


def test_run_has_the_snapshot_committed_while_the_program_s_handler_hangs(hosted_folder):
    with job(hosted_folder, how="handler hangs", before=RUN) as (run,):
        worker = only_child(run)
        try:
            run.terminate()
            eventually(lambda: hosted_folder.steps("run") == [3], AT_ONCE)  # a job that hangs gets that after 30 s
            # All may be killed now, and a restart on other hosts must not wait for these.
            time.sleep(A_WHILE)
            assert not any(each.may_have_a_snapshot for each in hosted_folder.entry("run").run.launches)
        finally:
            os.kill(worker, signal.SIGKILL)
        assert run.wait(PATIENCE) == -signal.SIGKILL


def test_run_gives_its_notice_to_its_own_job_alone(hosted_folder):
    """Its worker ignores the signal, so only `shardline run` can have told their common agent."""
    with (
        hosted_folder.join("other", 0, 1, "first", "a") as other,
        job(hosted_folder, how="ignores", before=RUN) as (run,),
    ):
        run.terminate()
        eventually(lambda: hosted_folder.steps("run") == [3], AT_ONCE)
        other.commit(1, {"n": 1})
        assert other.snapshot(2, {"n": 2}).wait(PATIENCE).status == "held"
        time.sleep(A_WHILE)
        assert hosted_folder.steps("other") == [1]
        tell_to_exit(run, 0)
        assert run.wait(PATIENCE) == 0


def test_run_waits_no_longer_than_the_save_deadline(cluster, uploads_held):
    with job(cluster, before=RUN, OPTIONS='{"save_deadline": 8}') as (run,):
        tell_to_exit(run, 3)
        assert run.wait(PATIENCE / 2) == 3
        assert cluster.steps("run") == []
        assert "may not be committed" in run.stderr.read()


@pytest.mark.parametrize("before", [[], RUN])
def test_the_first_process_of_a_pod_exits_with_143_after_the_commit(hosted_folder, before):
    if not is_possible():
        pytest.skip("It needs namespaces.")
    with job(hosted_folder, before=[*AS_FIRST_PROCESS, *before]) as (pod,):
        os.kill(only_child(pod), signal.SIGTERM)
        assert pod.wait(PATIENCE) == 128 + signal.SIGTERM
    assert hosted_folder.steps("run") == [3]


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_run_has_the_snapshot_committed_under_a_launcher_that_hides_the_signal(hosted_folder, launcher):
    if not is_possible():
        pytest.skip("It needs namespaces.")
    with job(hosted_folder, before=[*AS_FIRST_PROCESS, *RUN, sys.executable, "-c", LAUNCHERS[launcher]]) as (pod,):
        os.kill(only_child(pod), signal.SIGTERM)
        pod.wait(AT_ONCE)
    assert hosted_folder.steps("run") == [3]


def test_run_gives_its_command_what_it_would_have_had():
    script = "env | grep -v '^SHARDLINE_SUPERVISOR=\\|^_=' | sort; grep 'Sig[BI]' /proc/self/status; cat; echo $0 $1"
    command, env = ["sh", "-c", script, "--help", "s3://bucket"], {"PATH": os.environ["PATH"], "LC_ALL": "C.UTF-8"}
    plain, *others = (
        subprocess.run([*before, *command], input=b"line", env=env, capture_output=True, check=True).stdout
        for before in ([], RUN, RUN[:-1])
    )
    assert others == [plain, plain]


@pytest.mark.parametrize("name", ["USR1", "HUP", "ALRM", "KILL"])
def test_run_passes_a_signal_on_and_dies_of_it_too(name):
    sender = "$$" if name == "KILL" else "$PPID"
    done = subprocess.run([*RUN, "sh", "-c", f"kill -{name} {sender}; exec sleep 1000"], timeout=PATIENCE)
    assert done.returncode == -signal.Signals[f"SIG{name}"]


@pytest.mark.parametrize(("command", "status"), [("no-such-program", 127), ("/", 126), ("", 126)])
def test_run_names_a_command_that_cannot_be_run(command, status):
    done = subprocess.run([*RUN, command], capture_output=True, text=True, timeout=PATIENCE)
    assert (done.returncode, f"{command!r} cannot be run" in done.stderr) == (status, True)


@open_bug("journal/bugs/two-more-notices-lose-the-held-snapshot.md")
@pytest.mark.parametrize(
    ("how", "before", "number"), [("handler raises again", [], signal.SIGTERM), ("waits", TORCHRUN, signal.SIGUSR1)]
)
def test_a_death_by_any_notice_waits_for_the_commit(cluster, uploads_held, how, before, number):
    with job(cluster, how=how, before=before) as (process,):
        ranks = psutil.Process(process.pid).children() if before else []
        process.send_signal(number)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(PATIENCE)
        has_died = process.poll() is not None
        for rank in ranks:
            with contextlib.suppress(psutil.NoSuchProcess):
                rank.kill()
        demand(not has_died, "it has died before its snapshot could be committed")
