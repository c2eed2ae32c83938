"""The sockets on which a process waits for its agents as it exits."""

from shardline.runtime import ties


def test_threads_that_make_ties_at_once_close_each_spent_one_once(monkeypatch):
    def look_as_another_thread_does(tie):
        monkeypatch.setattr(ties, "_has_hung_up", real)
        ends.append(ties.to_this_process())
        return real(tie)

    real, ends = ties._has_hung_up, []
    monkeypatch.setattr(ties, "_own", [])
    ties.to_this_process().close()
    monkeypatch.setattr(ties, "_has_hung_up", look_as_another_thread_does)
    ends.append(ties.to_this_process())
    assert len(ties._own) == 2 and not any(map(real, ties._own))
    for each in (*ends, *ties._own):
        each.close()
