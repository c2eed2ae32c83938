import os, pathlib, tempfile
from dataclasses import dataclass
import peer_storage as p, peer_ranks as r
@dataclass(frozen=True)
class V(r.Shardline):
    env: tuple = ()
    def join(self, state):
        os.environ.update(X_SPLIT=str(self.env[0]), X_CHUNK=str(self.env[1]))
        return super().join(state)
if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as d, p.S3Server(pathlib.Path(d)) as s:
        os.environ.update(s.env); a, rows = s.new_address(), 2112
        vs = [V(a, 16, e) for e in [(1,256),(1,2048),(2,1024),(4,256),(4,1024),(4,4096),(8,1024)]]
        r.launch((4,4), rows, r.time_saves, vs[0], 0)
        for v, x in zip(vs, r.launch((6,2), rows, r.time_restores, vs, pathlib.Path(d), 1, 3)):
            print(v.env, [round(t, 2) for t in x["restore"]])
        vs[0].make_cold()
