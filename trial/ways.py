"""data_path.py, with a profile of each role in each way's last round. Takes the same arguments, with --repeats 3."""
import subprocess as S,time,typer,collections,re,itertools
from benchmarks.speed import data_path as d
old,n,pf=d.cpu_seconds,itertools.count(),[]
K=[('clear pages','init_pages|clear_page'),('kernel copy','_copy_(to|from)_iter|rep_movs|copy_page_to'),('tag','_rust'),('cipher','libcrypto'),('libssl','libssl'),('isal','libisal'),('our copy','memmove|_kernels'),('python','libpython|cpython'),('wake','_raw_spin|finish_task|schedule|futex'),('other kernel','kallsyms')]
def cpu(roles):
    i=next(n)%6
    if i==4: pf[:]=[S.Popen(f'exec perf record -q -F 999 -o /tmp/cold/{k}.data -p {",".join(map(str,v))}',shell=True) for k,v in roles.items()];time.sleep(1)
    r=old(roles)
    if i==5:
        for p in pf: p.send_signal(2)
        for p,k in zip(pf,roles):
            p.wait();L=S.getoutput(f'perf script -i /tmp/cold/{k}.data -F ip,sym,dso').splitlines()
            c=collections.Counter(next((a for a,b in K if re.search(b,l)),'rest') for l in L)
            print(' ',k,len(L),*(f'{a} {100*v/len(L):.0f}%,' for a,v in c.most_common(8)),collections.Counter(l.split()[1] for l in L).most_common(4))
    return r
d.cpu_seconds=cpu
if __name__=='__main__': typer.run(d.main)
