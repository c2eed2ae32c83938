from simulation.host_folders import HostFolders
from simulation.loop import Loop, Process


def test_a_dead_agent_leaves_the_lock_of_a_file_that_has_got_its_old_descriptor_and_inode():
    folders, loop = HostFolders(keeps_files=True), Loop(0)
    dying, living, rival = Process(loop, "dying", "a"), Process(loop, "living", "b"), Process(loop, "rival", "b")
    first, second = folders.of(dying).memory, folders.of(living).memory
    second.make()
    path, lock = first.new_part()
    descriptor = lock.fd
    del lock
    path.rename(second.path / "part-other")  # as when the file system reuses the inode
    [claimed] = second.claim_abandoned_parts()
    assert claimed.lock.fd == descriptor
    dying.kill()
    assert not list(folders.of(rival).memory.claim_abandoned_parts())
    living.kill()
    assert len(list(folders.of(rival).memory.claim_abandoned_parts())) == 1
