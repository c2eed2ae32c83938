import numpy as np,collections
d=collections.defaultdict(list)
for l in open('/tmp/tl'):k,a,b=l.split();d[k].append((float(a),float(b)))
t0=max(d['agent.run'])[0]
for k,v in sorted(d.items()):
    v=np.array(v)-t0;v=v[v[:,0]>-.3];x=(v[:,1]-v[:,0])*1e3
    if len(v):print(k,len(v),'from',v.min().round(2),'to',v.max().round(2),'sum',round(x.sum()/1e3,1),np.percentile(x,[10,50,90,100]).round(1),np.histogram(v[:,1],np.arange(0,v.max()+.25,.25))[0])
