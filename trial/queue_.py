"""Runs a list of `version|command`, and prints the output 2,000 characters at a call. No job begins after the limit."""
import sys,os,time,json,subprocess as S,re
F='/tmp/speed-queue';s=json.load(open(F)) if os.path.exists(F) else dict(jobs=open(sys.argv[1]).read().splitlines(),out='',t=time.time())
os.environ.pop('PYTHONDONTWRITEBYTECODE',None);began=time.time()
while s['jobs'] and len(s['out'])<1950 and time.time()-began<420 and time.time()-s['t']<float(sys.argv[2]):
    v,c=s['jobs'].pop(0).split('|',1);d=os.path.abspath('.' if v=='new' else 'trial/old/'+v);t=time.time()
    r=S.run(['timeout','440','bash','-o','pipefail','-c',c],cwd=d,env=os.environ|dict(PATH=f'{d}/.venv/bin:'+os.environ['PATH'],SHARDLINE_ADDRESS='127.0.0.1'),stdout=open(F+'.out','w'),stderr=open(F+'.err','w'))
    lines=[re.sub('  +','  ',l) for l in open(F+'.out') if re.search(r'\w|---|^$',l) and not l.startswith('That is saves')]
    s['out']+=f'$ {c}  # {v} rc{r.returncode} {time.time()-t:.0f}s\n'+''.join(lines)+(open(F+'.err').read()[-500:] if r.returncode else '')
print(s['out'][:1950],end='');s['out']=s['out'][1950:];json.dump(s,open(F,'w'))
